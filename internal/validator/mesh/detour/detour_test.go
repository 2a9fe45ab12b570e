package detour

import (
	"bytes"
	"flag"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
)

var seeds = flag.Uint64("seeds", 12, "how many sets of cut links to draw")

const ms = time.Millisecond

func TestAnyChainOfLinksWillDo(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(t, seed, "cash", "fx")
		share := []float64{0.2, 0.5, 0.7, 0.8}[seed%4]
		var pairs [][2]*node
		for i, a := range w.nodes {
			for _, b := range w.nodes[:i] {
				if w.Float64() < share {
					w.join(a, b, never)
				}
			}
		}
		for i, a := range w.nodes {
			for _, b := range []*node{w.nodes[i/7*7+(i+1)%7], w.nodes[(i+7)%14]} {
				if w.talk(a, b); w.shortest(a, b) < never {
					pairs = append(pairs, [2]*node{a, b})
				}
			}
		}
		w.run(5 * time.Second)
		for range 10 {
			w.run(130 * ms)
			for _, pair := range pairs {
				a, b := pair[0], pair[1]
				if wires := w.shortest(a, b); w.lag(a, b) > TickEvery+max(3*wires, 40*ms) && a.delay[b.index] == never {
					t.Errorf("seed %d: at %v, %s lags %v behind %s, and the wires take %v", seed, w.Now(), b.name, w.lag(a, b), a.name, wires)
				}
			}
		}
	}
}

func decode(encoded []byte) *meshpb.Packet {
	packet := new(meshpb.Packet)
	if err := proto.Unmarshal(encoded, packet); err != nil {
		panic(err)
	}
	return packet
}

// Two liars are much the quickest relays. Each passes seeks and offers at once, so as to be chosen.
func TestLyingRelaysCostOnlyAFewSeconds(t *testing.T) {
	const checkBytes = 40
	for name, lie := range map[string]func(w *world, packet *meshpb.Packet, write func([]byte)){
		"drops all": func(*world, *meshpb.Packet, func([]byte)) {},
		"drops messages and passes checks": func(_ *world, p *meshpb.Packet, write func([]byte)) {
			if len(p.Letter) < checkBytes {
				write(encode(p))
			}
		},
		"delays just within the patience": func(w *world, p *meshpb.Packet, write func([]byte)) {
			w.After(patience-10*ms, func() { write(encode(p)) })
		},
		"alters": func(w *world, p *meshpb.Packet, write func([]byte)) {
			p.Letter[w.IntN(len(p.Letter))] ^= 1
			write(encode(p))
		},
		"repeats": func(w *world, p *meshpb.Packet, write func([]byte)) {
			for _, wait := range []time.Duration{0, 0, time.Second, 7 * time.Second} {
				w.After(wait, func() { write(encode(p)) })
			}
		},
		"names another sender": func(w *world, p *meshpb.Packet, write func([]byte)) {
			p.NodeKey = w.nodes[5].id.Key[:]
			write(encode(p))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, "cash")
			a, b := w.nodes[0], w.nodes[1]
			w.join(a, b, never)
			for i, relay := range w.nodes[2:] {
				delay := 30 * ms
				if i < 2 {
					delay = ms
					relay.tamper = func(encoded []byte, write func([]byte)) {
						if p := decode(encoded); p.Seek == 0 && bytes.Equal(p.NodeKey, a.id.Key[:]) && p.WantedMs > 0 {
							lie(w, p, write)
						} else {
							write(encoded)
						}
					}
				}
				w.join(a, relay, delay)
				w.join(b, relay, delay)
			}
			w.talk(a, b)
			var late time.Duration
			for second := range 180 {
				switch second {
				case 60:
					a.restart()
				case 120:
					b.restart()
				}
				for range 10 {
					if w.run(100 * ms); w.lag(a, b) > TickEvery+70*ms {
						late += 100 * ms
					}
				}
			}
			if t.Log(late); late > 12*time.Second {
				t.Errorf("messages were late for %v of three minutes", late)
			}
		})
	}
}

func TestALossyLinkIsLeftOnlyForABetterWay(t *testing.T) {
	w := newWorld(t, 1, "cash")
	a, b, lossy := w.nodes[0], w.nodes[1], w.nodes[2]
	for i, n := range w.nodes {
		for _, other := range w.nodes[:i] {
			w.join(n, other, 5*ms)
		}
		n.loss[lossy.index], lossy.loss[i] = 0.1, 0.1
	}
	a.loss[b.index] = 0.1
	if w.run(5 * time.Second); a.routes[b.index] == nil || a.routes[b.index].Via == lossy.id {
		t.Errorf("the route round one lossy link is %v", a.routes[b.index])
	}
	if a.routes[lossy.index] != nil || slices.ContainsFunc(lossy.routes, func(r *Route) bool { return r != nil }) {
		t.Error("a machine that loses packets on every link is gone round")
	}
}

func TestAThirdLedgerRelaysNothing(t *testing.T) {
	w := newWorld(t, 1, "cash", "fx", "pool")
	for _, a := range w.nodes[:7] {
		for _, b := range w.nodes[7:14] {
			w.join(a, b, never)
		}
	}
	a, b, third := w.nodes[0], w.nodes[7], w.nodes[14]
	w.talk(a, b)
	if w.run(3 * time.Second); a.routes[b.index] != nil {
		t.Errorf("it goes by %v", a.routes[b.index].Via.Ledger)
	}
	before := w.packets
	if third.router.Receive(w.wall(), a.id, a.router.address(a.router.byID[b.id], &meshpb.Packet{Seek: 1})); w.packets != before {
		t.Error("it passes a packet when it is asked to")
	}
}

func TestSoundLinksCostNothingAndADeadSeatLittle(t *testing.T) {
	w := newWorld(t, 1, "cash", "fx")
	w.talk(w.nodes[0], w.nodes[8])
	if w.run(10 * time.Second); w.packets != 0 {
		t.Fatalf("%d packets were sent", w.packets)
	}
	for _, n := range w.nodes {
		w.join(n, w.nodes[1], never)
	}
	w.run(15 * time.Second)
	w.packets = 0
	const rounds, seekers, relays = 10, 6, 5
	if w.run(rounds * latestRound); w.packets > 2*rounds*seekers*relays {
		t.Errorf("%d packets were sent", w.packets)
	}
}

func TestARouteCostsLittleBesideItsMessages(t *testing.T) {
	w := newWorld(t, 1, "cash")
	a, b := w.nodes[0], w.nodes[1]
	w.join(a, b, never)
	w.talk(a, b)
	w.talk(b, a)
	w.run(10 * time.Second)
	w.packets = 0
	const lasts, ways, hops = time.Minute, 2, 2
	if w.run(lasts); w.packets > ways*hops*int(lasts/TickEvery)*13/10 {
		t.Errorf("%d packets were sent", w.packets)
	}
}

func TestARelayWorksForEachPeerOnlyWithinItsAllowance(t *testing.T) {
	w := newWorld(t, 1, "cash")
	liar, relay, honest, to := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	packet := liar.router.address(liar.router.byID[to.id], &meshpb.Packet{Letter: make([]byte, 64<<10)})
	relay.tamper = func([]byte, func([]byte)) {}
	for i := range 10_000 {
		relay.router.Receive(w.wall().Add(time.Duration(i)*time.Second/10_000), liar.id, packet)
	}
	if spent := time.Duration(budget.Sent(len(packet))) * time.Duration(w.packets); w.packets == 0 || spent > time.Second/6 {
		t.Errorf("%d packets were passed in a second", w.packets)
	}
	if !relay.router.Receive(w.wall().Add(time.Second), honest.id, packet) {
		t.Error("another peer's packet was refused")
	}
}

func FuzzPacket(f *testing.F) {
	f.Add([]byte{})
	f.Add(encode(&meshpb.Packet{Passed: true, Seek: 1, Card: []byte{10, 1, 1}}))
	f.Add(encode(&meshpb.Packet{Depth: 1<<32 - 1, Letter: []byte("letter")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		w := newWorld(t, 1, "cash")
		a, relay, b := w.nodes[0], w.nodes[1], w.nodes[2]
		genuine := encode(&meshpb.Packet{Ledger: "cash", NodeKey: a.id.Key[:], Card: a.router.card})
		if b.router.Receive(w.wall(), relay.id, append(genuine, encoded...)); b.sentAt[a.index] != 0 || w.packets > 1 {
			t.Errorf("it delivered something, or wrote %d packets", w.packets)
		}
	})
}
