package replica

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

const (
	// patience is how long, in simulated time, a ledger without faults is given to make progress.
	patience = time.Minute
	// offerAgain is how long the application waits for a block to have an input before it offers it again.
	offerAgain = 300 * time.Millisecond
	// censoredBlocks must pass before it complains, as with the real one. So only the engine can end a standstill.
	censoredBlocks = 8
)

// world is one ledger's validators, disks and network, run from a seed on one goroutine.
type world struct {
	random *rand.Rand
	now    time.Duration
	events events
	serial uint64

	nodes []*node
	// seats are the validators of the latest set, and sets are all the sets by epoch.
	seats  []*node
	sets   []*wire.ValidatorSet
	format uint32
	// switchesAt is the height from which the ledger has that format.
	switchesAt uint64
	// busy gives a storm distant validators, and several inputs in each delay.
	busy bool
	// scattered lets faults move validators between sites, and set them aside.
	scattered bool
	// fewest, if it is set, lets the ledger grow, and shrink to so many seats.
	fewest int
	// input is the number of the latest input, which a block has done once its payload names that number or a later one.
	input uint64
	// padding is added to each payload.
	padding   int
	fileBytes int64
	// blockCost is the least time that executing a block takes.
	blockCost time.Duration
	// checkpointEvery is in blocks, or 0 for never, and snapshot is the latest checkpoint that any validator has made.
	checkpointEvery uint64
	snapshot        state
	// retention is how long after a checkpoint the blocks before the previous one are pruned.
	retention time.Duration

	// delay is the least time that a message takes, and jitter the most that is added.
	delay, jitter time.Duration
	// crowds is what each validator says of the other ledgers' leaders on each seat's host.
	crowds [limits.MostSeats]int
	// latePings has the liars draw out their answers to pings.
	latePings bool
	arrivals  map[[2]*node]time.Duration
	// filter returns what a message turns into on its way, or nil to lose it.
	filter func(from, to *node, m *Message) *Message
	broken [][2]*node
	sent   int

	judge
	// meddle plants a bug. It is called before each step of an honest replica.
	meddle func(*node)
}

// violation is what a world panics with when a check fails.
type violation string

func violate(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// newWorld returns seven validators that have not started.
func newWorld(seed uint64) *world { return newWorldOf(seed, seven.Seats) }

// newSizedWorld returns a ledger of any size, which may change.
func newSizedWorld(seed uint64) *world {
	sizes := []int{4, 4, 4, 5, 5, 6, 6, 7, 7, 8, 9, 10, 11, 13}
	seats := sizes[seed%uint64(len(sizes))]
	if seed%101 == 0 {
		seats = limits.MostSeats
	}
	w := newWorldOf(seed, seats)
	w.fewest = max(seats-w.random.IntN(3), limits.FewestSeats)
	return w
}

// tolerated is how many validators may be faulty, whatever size the ledger comes to have.
func (w *world) tolerated() int { return (cmp.Or(w.fewest, seven.Seats) - 1) / 3 }

func newWorldOf(seed uint64, seats int) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, delay: time.Millisecond, fileBytes: 8 << 10,
		arrivals: map[[2]*node]time.Duration{}, judge: newJudge(), format: limits.Format,
	}
	for range seats {
		w.seats = append(w.seats, w.newNode(w.newKey()))
	}
	w.nameEpoch()
	w.every(offerAgain, func() {
		for _, n := range w.nodes {
			n.remind()
		}
	})
	return w
}

func (w *world) newKey() order.NodeKey { return order.NodeKey{byte(len(w.nodes) + 1)} }

// nameEpoch makes the present seats the next epoch's set, which the next block with an input begins.
func (w *world) nameEpoch() {
	set := &wire.ValidatorSet{Ledger: "ledger", Epoch: uint64(len(w.sets))}
	for _, n := range w.seats {
		set.Validators = append(set.Validators, &wire.Validator{NodeKey: n.key[:]})
	}
	w.sets = append(w.sets, set)
}

func (w *world) startAll() {
	for _, n := range w.nodes {
		n.start()
	}
}

// submit tells the given validators of a new input. The others hear of it when they are next reminded.
func (w *world) submit(first ...*node) {
	w.input++
	for _, n := range first {
		n.remind()
	}
}

// order submits an input, and waits until some honest validator is running, and every one that is has executed it.
func (w *world) order() {
	w.submit(w.nodes...)
	w.await("an input to be executed everywhere", func() bool {
		counts := func(n *node) bool { return n.running() && !n.liar }
		return slices.ContainsFunc(w.nodes, counts) &&
			!slices.ContainsFunc(w.nodes, func(n *node) bool { return counts(n) && n.state.input < w.input })
	})
}

func (w *world) await(what string, reached func() bool) {
	for deadline := w.now + patience; !reached(); w.runOne() {
		if w.now > deadline {
			violate("progress: gave up waiting for %s\n%s", what, w)
		}
	}
}

func (w *world) run(span time.Duration) {
	end := w.now + span
	for w.events[0].at <= end {
		w.runOne()
	}
	w.now = end
}

func (w *world) runOne() {
	e := heap.Pop(&w.events).(*event)
	w.now = e.at
	e.do()
}

func (w *world) after(span time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, &event{w.now + span, w.serial, do})
}

func (w *world) every(period time.Duration, do func()) {
	w.after(period, func() {
		do()
		w.every(period, do)
	})
}

// upTo returns a random span that is as often a tenth of the greatest as near it.
func (w *world) upTo(greatest time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(greatest)+1)) >> w.random.IntN(5)
}

func (w *world) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

func pick[T any](w *world, among []T) T { return among[w.random.IntN(len(among))] }

// carry takes a message to every node with a key, in order on each link.
func (w *world) carry(from *node, to order.NodeKey, sent *Message) {
	w.sent++
	for _, n := range w.nodes {
		if n.key != to || !n.running() {
			continue
		}
		link, m := [2]*node{from, n}, sent
		if w.filter != nil {
			m = w.filter(from, n, sent)
		}
		if m != sent && !slices.Contains(w.broken, link) {
			w.broken = append(w.broken, link)
		}
		if m == nil {
			continue
		}
		left := w.now + from.syncing()
		w.arrivals[link] = max(w.arrivals[link], left+w.delay+from.distanceTo(n)+w.upTo(w.jitter))
		w.after(w.arrivals[link]-w.now, n.guard(func() { n.take(func(r *Replica) { r.Receive(from.key, m) }) }))
	}
}

// heal ends all loss, and reports a fresh link at both ends of each one that lost anything.
func (w *world) heal() {
	for _, link := range w.broken {
		connect(link[0], link[1])
		connect(link[1], link[0])
	}
	w.filter, w.broken = nil, nil
}

func connect(n, peer *node) {
	if n.running() && peer.running() {
		n.take(func(r *Replica) { r.Connected(peer.key) })
	}
}

func (w *world) String() (s string) {
	for i, n := range w.nodes {
		s += fmt.Sprintf("node %d: liar %t, %+v", i, n.liar, n.state)
		if r := n.replica; r != nil {
			s += fmt.Sprintf(", seat %d, slot %d, notarized %d, finalized %d at height %d, tip %d, due %d, term %d, wish %d, %+v, %+v",
				r.seat, r.slot(), r.notarized.slot, r.finalized.slot, r.finalized.height, r.tip, r.due, r.term, r.wish, r.rejoin, r.fetcher)
		}
		s += "\n"
	}
	return s
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
