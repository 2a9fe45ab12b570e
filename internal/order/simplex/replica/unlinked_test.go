package replica

import (
	"testing"
	"time"
)

// crash kills a validator, whose peers see its links break. They complain if it leads, as the application does.
func (w *world) crash(dead *node) {
	dead.kill()
	lost := func(r *Replica) {
		if r.Lost(dead.key); r.keys[r.Leader()] == dead.key {
			r.Complain()
		}
	}
	w.after(w.delay, func() { // Its last messages come first.
		for _, n := range w.nodes {
			if n.running() {
				n.take(lost)
			}
		}
	})
}

func TestALeaderAndItsSuccessorThatCrashTogetherCostNoTimeout(t *testing.T) {
	for _, seats := range [][2]int{{0, 1}, {1, 0}} {
		for _, apart := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond} {
			play(t, settledWorld(1), func(w *world) {
				w.load()
				w.run(time.Second)
				w.crash(w.seats[seats[0]])
				w.run(apart)
				w.crash(w.seats[seats[1]])
				if pause := w.timeToBlock(w.seats[3]); pause > leastTimeout/2 {
					t.Errorf("after seats %v crashed %v apart, the ledger paused for %v", seats, apart, pause)
				}
				if w.run(5 * time.Second); w.seats[3].replica.term != 2 {
					t.Errorf("the term is %d, want 2", w.seats[3].replica.term)
				}
			})
		}
	}
}

func TestASeatWhoseLinkHasComeBackIsNotPassedOver(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.load()
		w.crash(w.seats[1])
		w.run(100 * time.Millisecond)
		w.seats[1].start()
		w.run(2 * steadyFor)
		w.crash(w.seats[0])
		if w.run(5 * time.Second); w.seats[3].replica.term != 1 {
			t.Errorf("the term is %d, want 1", w.seats[3].replica.term)
		}
	})
}

func TestSimulationWithLinksThatKeepBreaking(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		w := newWorld(seed)
		for range 300 {
			w.after(w.upTo(8*time.Second), func() {
				if n, peer := pick(w, w.nodes), pick(w, w.nodes); n.running() {
					n.take(func(r *Replica) { r.Lost(peer.key) })
				}
			})
		}
		if failed := attempt(w, simulate); failed != "" {
			t.Fatalf("seed %d: %s", seed, failed)
		}
	}
}
