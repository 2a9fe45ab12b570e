package replica

import (
	"slices"
	"testing"
	"time"
)

func TestALostSiteCostsItsLedgerUnderFiveRoundTrips(t *testing.T) {
	const ocean = 95 * time.Millisecond
	for phase := range 10 {
		play(t, worldAt("LLFFAVV"), func(w *world) {
			london, virginia, watcher := w.seats[:2], w.seats[5:], w.seats[2]
			w.run(2*time.Second + time.Duration(2*phase)*time.Millisecond)
			w.filter = func(from, to *node, m *Message) *Message { // What is crossing the ocean is lost too.
				if slices.Contains(london, from) && slices.Contains(virginia, to) {
					return nil
				}
				return m
			}
			w.run(ocean / 2)
			w.filter = apart(london...)
			began, input := w.now, w.input
			if w.await("a new block", func() bool { return watcher.state.input > input }); w.now-began > 5*ocean {
				t.Errorf("in phase %d it took %v", phase, w.now-began)
			}
		})
	}
}

func TestALeaderThatStallsAloneHasAWholeTimeout(t *testing.T) {
	for _, sites := range []string{"LLFFAVV", "ALLFFVV"} {
		play(t, worldAt(sites), func(w *world) {
			w.run(2 * time.Second)
			w.seats[0].pausedUntil = w.now + 3*leastTimeout/2
			if w.run(time.Second); w.seats[3].replica.term != 0 {
				t.Errorf("%s: the leader was replaced", sites)
			}
		})
	}
}

func TestALedgerThatFallsIdleCallsTheRollOnceAndMakesNoBlock(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.deepen()
		height, calls := len(w.chain), 0
		w.filter = func(from, to *node, m *Message) *Message {
			if from == w.seats[1] && to == w.seats[0] && m.Nudge != nil {
				calls++
			}
			return m
		}
		for range 2 * steadyBlocks {
			w.submit(w.nodes...)
			w.run(20 * time.Millisecond)
		}
		if w.run(10 * time.Second); calls != 1 || len(w.chain) != height+2*steadyBlocks {
			t.Errorf("there were %d calls, and %d blocks", calls, len(w.chain)-height)
		}
	})
}
