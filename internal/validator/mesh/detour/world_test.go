package detour

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/agenda"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const never = time.Hour

// world is some ledgers of seven, whose links each have a delay or are cut.
type world struct {
	agenda.Agenda
	*rand.Rand
	t     *testing.T
	nodes []*node
	sets  []*wire.ValidatorSet
	// packets counts those that have been written.
	packets int
}

type node struct {
	*world
	id     ID
	index  int
	name   string
	router *Router
	delay  []time.Duration
	loss   []float64
	usedAt []time.Time
	routes []*Route
	// tamper, if it is set, makes it a liar, and is given all that it would write.
	tamper func(packet []byte, write func([]byte))
	// sentAt has the time of the newest message that each node has got through to this one.
	sentAt []time.Duration
}

func newWorld(t *testing.T, seed uint64, ledgers ...string) *world {
	w := &world{t: t, Rand: rand.New(rand.NewPCG(seed, 0))}
	count := 7 * len(ledgers)
	for _, ledger := range ledgers {
		set := &wire.ValidatorSet{Ledger: ledger}
		for seat := range 7 {
			member := testbed.Validator(fmt.Sprint(ledger, seat))
			set.Validators = append(set.Validators, member)
			w.nodes = append(w.nodes, &node{
				world: w, id: ID{ledger, [32]byte(member.NodeKey)}, index: len(w.nodes), name: member.Name,
				delay: make([]time.Duration, count), loss: make([]float64, count), usedAt: make([]time.Time, count),
				routes: make([]*Route, count), sentAt: make([]time.Duration, count),
			})
		}
		w.sets = append(w.sets, set)
	}
	for i, n := range w.nodes {
		for _, other := range w.nodes[:i] {
			w.join(n, other, time.Duration(1+w.IntN(40))*time.Millisecond)
		}
		n.restart()
		w.every(time.Duration(w.Int64N(int64(TickEvery))), TickEvery, func() { n.router.Tick(w.wall()) })
	}
	return w
}

func (n *node) restart() {
	config := Config{Host: n, Self: n.id, Key: testbed.KeyOf(n.name), Verify: testbed.Verifier{}.Signatures, Speaks: Format}
	binary.BigEndian.PutUint64(config.Secret[:], n.Uint64())
	n.router = must(New(config))
	clear(n.routes)
	own := n.index / 7
	n.router.Follow(n.sets[own], slices.Delete(slices.Clone(n.sets), own, own+1))
}

func (w *world) join(a, b *node, delay time.Duration) {
	a.delay[b.index], b.delay[a.index] = delay, delay
}

func (w *world) wall() time.Time { return time.Unix(1e9, 0).Add(w.Now()) }

func (w *world) every(first, period time.Duration, do func()) {
	w.After(first, func() {
		do()
		w.every(period, period, do)
	})
}

func (w *world) run(lasts time.Duration) {
	for end := w.Now() + lasts; w.Now() < end; {
		w.Next()()
	}
}

func (w *world) find(id ID) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == id })]
}

// shortest returns the delay of the best chain of honest nodes between two. It crosses between ledgers at most once.
func (w *world) shortest(from, to *node) time.Duration {
	best := slices.Repeat([]time.Duration{never}, len(w.nodes))
	best[from.index] = 0
	for range w.nodes {
		for _, relay := range w.nodes {
			for i, next := range w.nodes {
				if relay.tamper == nil && (next.id.Ledger == relay.id.Ledger || next.id.Ledger == to.id.Ledger) {
					best[i] = min(best[i], best[relay.index]+relay.delay[i])
				}
			}
		}
	}
	return best[to.index]
}

var secret = []byte("for the receiver's eyes alone")

// talk has one node send the time to another, at every tick.
func (w *world) talk(from, to *node) {
	w.every(1, TickEvery, func() {
		from.usedAt[to.index] = w.wall()
		message := append(binary.BigEndian.AppendUint64([]byte{byte(from.index)}, uint64(w.Now())), secret...)
		if sentAt := w.Now(); !from.router.Send(w.wall(), to.id, 1, message) && from.delay[to.index] < never {
			w.After(from.delay[to.index], func() { to.sentAt[from.index] = max(to.sentAt[from.index], sentAt) })
		}
	})
}

// lag is the age of the newest message that has got through.
func (w *world) lag(from, to *node) time.Duration { return w.Now() - to.sentAt[from.index] }

func (n *node) Link(peer ID) Link {
	i := n.find(peer).index
	up, trip := n.delay[i] < never, 2*n.delay[i]
	if !up {
		trip = 40 * time.Millisecond // from before it was cut
	}
	return Link{Up: up, Relays: true, Hears: up, Trip: trip, Loss: n.loss[i], UsedAt: n.usedAt[i]}
}

func (n *node) Write(id ID, packet []byte) {
	n.packets++
	if bytes.Contains(packet, secret) {
		n.t.Fatalf("%s writes a message in the clear", n.name)
	}
	to := n.find(id)
	write := func(packet []byte) {
		if n.delay[to.index] < never {
			n.After(n.delay[to.index], func() { to.router.Receive(n.wall(), n.id, packet) })
		}
	}
	if n.tamper != nil {
		n.tamper(packet, write)
	} else {
		write(packet)
	}
}

func (n *node) Deliver(id ID, channel byte, message []byte) bool {
	from := n.find(id)
	if channel != 1 || len(message) != 9+len(secret) || int(message[0]) != from.index || !bytes.HasSuffix(message, secret) {
		n.t.Fatalf("%s takes %q from %s", n.name, message, from.name)
	}
	sentAt := time.Duration(binary.BigEndian.Uint64(message[1:]))
	if sentAt <= n.sentAt[from.index] {
		n.t.Fatalf("%s takes a message of %s's again, or out of order", n.name, from.name)
	}
	n.sentAt[from.index] = sentAt
	return true
}

func (n *node) Routed(peer ID, route *Route, _ bool) { n.routes[n.find(peer).index] = route }
func (*node) Ping(ID)                                {}
func (*node) Resumed(ID)                             {}
