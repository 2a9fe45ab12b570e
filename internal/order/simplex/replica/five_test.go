package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/testing/seven"
)

// Five honest validators that are in touch must make progress, whatever has happened before and whatever the other two do.

// age stands for a ledger's long life, in which it has had so many more terms.
func (w *world) age(terms uint64) {
	var term uint64
	for _, n := range w.seats {
		if n.running() && !n.liar {
			term = max(term, n.replica.term+terms)
		}
	}
	for _, n := range w.nodes {
		if n.running() {
			n.take(func(r *Replica) { r.wish = term })
		}
	}
	w.run(10 * (w.delay + w.jitter))
	w.order()
	w.order()
}

// leaveFive crashes some validators, of which two stay down unless they lie. It gives the other five uneven disks and distances.
func (w *world) leaveFive() (five []*node, slowest time.Duration) {
	for _, seat := range w.random.Perm(seven.Seats) {
		switch n := w.seats[seat]; {
		case n.liar:
		case len(five) == seven.Quorum:
			n.retire()
		default:
			five = append(five, n)
		}
	}
	for _, n := range five[:w.random.IntN(seven.Quorum+1)] {
		if n.kill(); w.chance(2) {
			n.disk.losePower(w.random)
		}
		w.after(w.upTo(time.Second), n.start)
	}
	w.run(time.Second)
	const ms = time.Millisecond
	slow, far := pick(w, five), pick(w, five)
	slow.syncTime = pick(w, []time.Duration{0, 100 * ms, 1000 * ms, 3000 * ms})
	far.distance = pick(w, []time.Duration{0, 100 * ms, 400 * ms})
	return five, slow.syncTime + far.distance + w.delay + w.jitter
}

func TestAnyFiveMakeProgress(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/4, 1); seed++ {
		if failed := attempt(newWorld(seed), func(w *world) {
			simulate(w)
			w.age(100 + w.random.Uint64N(1000))
			five, slowest := w.leaveFive()
			w.fileBytes = 1 << 20
			w.submit(w.nodes...)
			if w.run(patience/2 + 30*slowest); slices.ContainsFunc(five, func(n *node) bool { return n.state.input < w.input }) {
				violate("progress: five are up, and an input has not been executed\n%s", w)
			}
		}); failed != "" {
			t.Fatalf("replay with -seed %d -seeds 1: %s", seed, failed)
		}
	}
}

// restartThree leaves seats 5 and 6 as they are, in a high term that seat 0 leads. Seats 2 to 4 restart.
func restartThree(w *world, meanwhile func(*node)) {
	w.age(100 * seven.Seats)
	for _, n := range w.seats[:5] {
		n.kill()
	}
	for _, n := range w.seats[2:5] {
		meanwhile(n)
		n.start()
	}
	w.load()
}

func TestLiarsCannotKeepRestartedValidatorsInAnEarlierTerm(t *testing.T) {
	play(t, settledWorld(1, 0, 1), func(w *world) {
		restartThree(w, func(*node) {})
		term := w.seats[6].replica.term
		w.every(10*time.Millisecond, func() {
			for _, liar := range w.seats[:2] {
				w.tell(liar, w.seats[5], &simplexpb.Message{Wish: term})
				w.tell(liar, w.seats[6], &simplexpb.Message{Wish: term})
			}
		})
		if pause := w.timeToBlock(w.seats[3]); pause > 3*time.Second {
			t.Errorf("the ledger paused for %v", pause)
		}
	})
}

// The log of an earlier release has no term. The dead seats' links are not seen to break.
func TestTheDeadHoldUpNoTermThatTheLivingHaveLost(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		restartThree(w, func(n *node) {
			n.start()
			pledge := n.log.Pledge()
			pledge.Term = 0
			n.log.SetPledge(pledge)
			n.kill()
		})
		if pause := w.timeToBlock(w.seats[3]); pause > 3*time.Second {
			t.Errorf("the ledger paused for %v", pause)
		}
	})
}

func TestAQuorumThatNeedsOneSlowOrFarSeatKeepsItsLeader(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ syncTime, distance time.Duration }{
		{0, 100 * ms}, {250 * ms, 0}, {time.Second, 0}, {3 * time.Second, 0}, {10 * time.Second, 0},
	} {
		w := newWorld(1)
		w.fileBytes = 1 << 20
		play(t, w, func(w *world) {
			w.startAll()
			w.order()
			w.seats[5].retire()
			w.seats[6].retire()
			w.seats[4].syncTime, w.seats[4].distance = c.syncTime, c.distance
			block, n := c.syncTime+4*c.distance, w.seats[1]
			w.every(block/4, func() { w.submit(w.nodes...) })
			w.run(100 * block)
			term, height := n.replica.term, n.state.height
			w.run(100 * block)
			if blocks := n.state.height - height; blocks < 40 || n.replica.term != term {
				t.Errorf("with %+v: %d terms and %d blocks in the time of 100", c, n.replica.term-term, blocks)
			}
			w.seats[4].syncTime, w.seats[4].distance = 0, 0
			w.every(20*ms, func() { w.submit(w.nodes...) })
			if w.run(2*block + 5*time.Second); n.replica.timeout() > 2*leastTimeout {
				t.Errorf("with %+v over, the timeout is still %v", c, n.replica.timeout())
			}
		})
	}
}

func TestTwoLiarsCannotLengthenTheTimeoutByWhatTheySayOfTheirDisks(t *testing.T) {
	play(t, settledWorld(1, 0, 1), func(w *world) {
		n := w.seats[3]
		before := n.replica.timeout()
		for _, liar := range w.seats[:2] {
			w.tell(liar, n, &simplexpb.Message{SyncMs: math.MaxUint32})
		}
		if w.run(time.Second); n.replica.timeout() != before {
			t.Errorf("the timeout went from %v to %v", before, n.replica.timeout())
		}
	})
}

// The liars answer every nudge and never vote, so the others cannot know that a quorum needs the slow seat.
func TestLiarsCannotStopTheLedgerByHidingThatASlowSeatIsNeeded(t *testing.T) {
	play(t, settledWorld(1, 5, 6), func(w *world) {
		w.filter = func(from, _ *node, m *Message) *Message {
			return without(m, withheld{from.liar, from.liar, from.liar, from.liar})
		}
		w.seats[4].syncTime = 4 * time.Second
		w.run(time.Second)
		for range 3 {
			w.submit(w.nodes...)
			if w.run(5 * patience); w.seats[1].state.input < w.input {
				t.Fatalf("an input has not been executed\n%s", w)
			}
		}
	})
}
