package replica

import (
	"slices"
	"testing"
	"time"
)

// While three seats do not answer, the liar is the fourth quickest of those that do.
func TestALiarCannotMakeANewcomerStopAsking(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		w.latePings = true
		newcomer := w.newNode(w.newKey())
		w.filter = func(from, to *node, m *Message) *Message {
			if to == newcomer && slices.Contains(w.seats[:3], from) {
				return nil
			}
			return m
		}
		newcomer.start()
		w.run(2 * time.Second)
		w.filter = nil
		if w.run(2 * time.Second); !newcomer.replica.CaughtUp() {
			t.Errorf("it has not caught up, and its timeout is %v", newcomer.replica.timeout())
		}
	})
}

// A leaver never runs again once it has retired, so nothing would mend a log that it left with a gap.
func TestALeaversLogIsWholeWheneverItStops(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		leaver := w.seats[6]
		w.seats[6] = w.newNode(w.newKey())
		w.nameEpoch()
		w.seats[6].start()
		w.order()
		checked := 0
		w.meddle = func(n *node) {
			if r := n.replica; n == leaver && r.number == 1 {
				checked++
				for height := r.delivered + 1; height <= r.log.Latest(1).GetStatement().GetHeight(); height++ {
					if final, known := r.log.Final(r.at(height)); !known || !r.log.Has(final.Hash) {
						violate("the leaver's log knows of block %d, and lacks block %d", r.finalized.height, height)
					}
				}
			}
		}
		for range 20 {
			w.order() // The leaver executes each of these too.
		}
		if checked == 0 {
			t.Error("the leaver was never in the next epoch")
		}
	})
}
