package workload

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/wire"
)

const hourMs = 3600_000.0

func (g *generator) ledgers() []string { return Genesis{Regions: g.Regions}.Ledgers() }

// window is when a run's main fault is in force: all but the first and the last 10 s, or the middle half of a short run.
func (g *generator) window() (fromMs, untilMs float64) {
	fromMs = min(10_000, g.endMs/4)
	return fromMs, g.endMs - fromMs
}

func (g *generator) hit(ms float64, kind, ledger string, target fault.Target) {
	g.fault(ms, fault.Fault{Kind: kind, Ledger: ledger, Validator: target})
}

func (g *generator) recover(ms float64, ledger string) { g.hit(ms, "recover", ledger, "") }

func delay(ms float64, between string) script {
	return func(g *generator) { g.fault(0, fault.Fault{Kind: "delay", Ms: &ms, Between: between}) }
}

var slowLinks = delay(400, "ledgers")

func partitioned(kind, direction string, more ...script) func(*Mix, []string) {
	return func(m *Mix, args []string) {
		partition := fault.Fault{Kind: kind, Ledger: args[0], Direction: direction}
		if len(args) > 1 {
			partition.Peer = args[1]
		}
		m.Duration = 50 * time.Second
		m.script = func(g *generator) {
			for _, s := range more {
				s(g)
			}
			fromMs, untilMs := g.window()
			g.fault(fromMs, partition)
			g.fault(untilMs, fault.Fault{Kind: "heal"})
			bystanders(g)
		}
	}
}

// size returns a set with as many seats as a ledger begins with.
func (g *generator) size(ledger string) *wire.ValidatorSet {
	return &wire.ValidatorSet{Validators: make([]*wire.Validator, g.Seats.Of(max(slices.Index(g.ledgers(), ledger), 0)))}
}

// faulty is the seats that a fault hits on a ledger: as many as it tolerates. They differ by ledger, so that leaders and others
// are hit.
func (g *generator) faulty(ledger string) (seats []fault.Target) {
	n, size := slices.Index(g.ledgers(), ledger), g.size(ledger)
	for i := range size.Faulty() {
		seats = append(seats, fault.Seat((n+i*(1+n%3))%size.Seats()))
	}
	return seats
}

func faultyDown(g *generator) {
	for _, ledger := range g.ledgers() {
		for _, seat := range g.faulty(ledger) {
			g.hit(0, "kill", ledger, seat)
		}
	}
}

func faultyHit(kind, how string) script {
	return func(g *generator) {
		fromMs, untilMs := g.window()
		for _, ledger := range g.ledgers() {
			for _, seat := range g.faulty(ledger) {
				g.fault(fromMs, fault.Fault{Kind: kind, Ledger: ledger, Validator: seat, How: how})
			}
			g.recover(untilMs, ledger)
		}
	}
}

// lyingLeaders turns the later seats first, so that they are ready to take over when the first, which leads, is restarted.
func lyingLeaders(g *generator, args []string) {
	fromMs, untilMs := g.window()
	for _, ledger := range g.ledgers() {
		for seat := 1; seat < g.size(ledger).Faulty(); seat++ {
			g.fault(fromMs/2, fault.Fault{Kind: "lie", Ledger: ledger, Validator: fault.Seat(seat), How: args[0]})
		}
		g.fault(fromMs, fault.Fault{Kind: "lie", Ledger: ledger, Validator: fault.Seat(0), How: args[0]})
		g.recover(untilMs, ledger)
	}
}

func skewClocks(g *generator) {
	fromMs, _ := g.window()
	for n, ledger := range g.ledgers() {
		for i, seat := range g.faulty(ledger) {
			// All ahead, or the first one or two behind.
			ms := hourMs
			if i < n%3 {
				ms = -hourMs
			}
			g.fault(fromMs, fault.Fault{Kind: "skew", Ledger: ledger, Validator: seat, Ms: &ms})
		}
	}
}

// inTurn gives each ledger a part of the run, in the first third of which it has the fault.
func inTurn(kind string, target fault.Target) script {
	return func(g *generator) {
		turnMs := g.endMs / float64(len(g.ledgers())+1)
		for n, ledger := range g.ledgers() {
			fromMs := turnMs * float64(n+1)
			g.hit(fromMs, kind, ledger, target)
			g.recover(fromMs+turnMs/3, ledger)
		}
	}
}

func blackout(g *generator) {
	for _, ledger := range g.ledgers() {
		g.hit(g.endMs/3, "kill", ledger, fault.All)
		g.recover(g.endMs/3+g.endMs/30, ledger)
	}
}

func rebuild(g *generator, args []string) {
	faulty := g.size(args[0]).Faulty()
	for seat := range faulty {
		g.hit(g.endMs*0.05, "wipe", args[0], fault.Seat(seat))
		g.hit(g.endMs*0.8, "kill", args[0], fault.Seat(faulty+seat))
	}
	g.recover(g.endMs*0.55, args[0])
}

// rotateAll begins after a quiet part, to compare with.
func rotateAll(g *generator) {
	fromMs, _ := g.window()
	var turns []fault.Fault
	for seat := range limits.MostSeats {
		for _, ledger := range g.ledgers() {
			if seat < g.size(ledger).Seats() {
				turns = append(turns, fault.Fault{Kind: "rotate", Ledger: ledger, Validator: fault.Seat(seat)})
			}
		}
	}
	for n, turn := range turns {
		g.fault(fromMs+(g.endMs-fromMs)*float64(n)/float64(len(turns)), turn)
	}
}

// rotating has each ledger replace a validator every 15 s. The ledgers take turns within that time.
func rotating(g *generator) {
	const everyMs = 15_000
	ledgers := g.ledgers()
	gapMs := everyMs / float64(len(ledgers))
	for n := 0; float64(n+1)*gapMs < g.endMs; n++ {
		ledger := ledgers[n%len(ledgers)]
		g.hit(float64(n+1)*gapMs, "rotate", ledger, fault.Seat(n/len(ledgers)%g.size(ledger).Seats()))
	}
}

// resize removes the leader, the last seat and one between them by turns.
func resize(g *generator, ledger string) {
	const most = 13
	var steps []fault.Fault
	seats := g.size(ledger).Seats()
	for ; seats < most; seats++ {
		steps = append(steps, fault.Fault{Kind: "grow", Ledger: ledger})
	}
	for ; seats > limits.FewestSeats; seats-- {
		leavers := []fault.Target{fault.Leader, fault.Seat(seats - 1), fault.Seat(seats / 2)}
		steps = append(steps, fault.Fault{Kind: "shrink", Ledger: ledger, Validator: leavers[seats%len(leavers)]})
	}
	fromMs, untilMs := g.window()
	for n, step := range steps {
		g.fault(fromMs+(untilMs-fromMs)*float64(n)/float64(len(steps)), step)
	}
}

// killTwoLeaders kills every ledger's leader at once, and later every successor that can be spared. None comes back.
func killTwoLeaders(g *generator) {
	for _, ledger := range g.ledgers() {
		g.hit(g.endMs/3, "kill", ledger, fault.Leader)
		if g.size(ledger).Faulty() > 1 {
			g.hit(g.endMs*2/3, "kill", ledger, fault.Leader)
		}
	}
}

func rotateDead(g *generator) {
	faultyDown(g)
	for _, ledger := range g.ledgers() {
		dead := g.faulty(ledger)
		for i, seat := range dead {
			g.hit(g.endMs*float64(i+1)/float64(len(dead)+1), "rotate", ledger, seat)
		}
	}
}

func rotateUnseen(g *generator, args []string) {
	fromMs, untilMs := g.window()
	g.fault(fromMs, fault.Fault{Kind: "isolate", Ledger: args[0]})
	seats := g.size(args[1]).Seats()
	for seat := range seats {
		g.hit(fromMs+(untilMs-fromMs)*float64(seat+1)/float64(seats+3), "rotate", args[1], fault.Seat(seat))
	}
	g.fault(untilMs, fault.Fault{Kind: "heal"})
}

// randomFaults begins an episode every few seconds, on the network or on a ledger that has none. A ledger rests after
// each, since a validator that lost its disk counts as faulty until it has caught up.
func randomFaults(g *generator) {
	const network, restMs = "", 20_000
	freeAtMs := map[string]float64{}
	for ms := g.between(1000, 2000); ms < g.endMs; ms += g.between(1000, 5000) {
		free := slices.DeleteFunc(append(g.ledgers(), network), func(lane string) bool { return freeAtMs[lane] > ms })
		if len(free) == 0 {
			continue
		}
		lane, untilMs := pick(g, free), ms+g.between(1000, 8000)
		freeAtMs[lane] = untilMs
		if lane == network {
			g.networkEpisode(ms, untilMs)
		} else {
			g.ledgerEpisode(ms, untilMs, lane)
			freeAtMs[lane] += restMs
		}
	}
}

func (g *generator) networkEpisode(fromMs, untilMs float64) {
	ledgers := g.ledgers()
	drawn := g.random.Perm(len(ledgers))
	ledger, peer := ledgers[drawn[0]], ledgers[drawn[1]]
	begin := pick(g, []fault.Fault{
		{Kind: "isolate", Ledger: ledger, Direction: pick(g, []string{"in", "out", "both"})},
		{Kind: "cut", Ledger: ledger, Peer: peer},
		{Kind: "split", Ledger: ledger},
		{Kind: "delay", Ms: new(float64(5 + g.random.IntN(45))), Between: pick(g, []string{"validators", "ledgers"})},
	})
	end := fault.Fault{Kind: "heal"}
	if begin.Kind == "delay" {
		end = fault.Fault{Kind: "delay", Ms: new(0.0)}
	}
	g.fault(fromMs, begin)
	g.fault(untilMs, end)
}

func (g *generator) ledgerEpisode(fromMs, untilMs float64, ledger string) {
	size := g.size(ledger)
	seats := g.random.Perm(size.Seats())[:1+g.random.IntN(size.Faulty())]
	switch g.random.IntN(8) {
	case 0:
		g.hit(fromMs, pick(g, []string{"kill", "pause"}), ledger, fault.All)
	case 1:
		g.hit(fromMs, pick(g, []string{"kill", "pause"}), ledger, fault.Leader)
	case 2:
		g.hit(fromMs, "rotate", ledger, fault.Seat(seats[0]))
	default:
		for _, seat := range seats {
			f := fault.Fault{Kind: pick(g, []string{"kill", "pause", "wipe", "rewind", "lie", "skew"}), Ledger: ledger}
			switch f.Validator = fault.Seat(seat); f.Kind {
			case "lie":
				f.How = pick(g, fault.PeerLies)
			case "skew":
				g.fault(untilMs, fault.Fault{Kind: "skew", Ledger: ledger, Validator: f.Validator, Ms: new(0.0)})
				f.Ms = new(pick(g, []float64{-hourMs, -5000, 5000, hourMs}))
			}
			g.fault(fromMs, f)
		}
	}
	g.recover(untilMs, ledger)
}
