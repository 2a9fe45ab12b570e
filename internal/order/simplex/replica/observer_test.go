package replica

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/order"
)

// The ledger is idle, and makes no block for an observer's sake.
func TestAnObserverCatchesUpWithoutNewBlocksButNotAsANewcomer(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		n, tip, observing := w.newNode(w.newKey()), w.seats[0].replica.finalized.slot, true
		n.start()
		for _, each := range append([]*node{n}, w.seats...) {
			each.replica.config.Observes = func(key order.NodeKey) bool { return observing && key == n.key }
		}
		w.run(time.Second)
		if final := w.seats[0].replica.finalized.slot; final != tip || !n.replica.CaughtUp() {
			t.Fatalf("the ledger went from slot %d to %d; caught up: %t", tip, final, n.replica.CaughtUp())
		}
		observing = false
		w.await("the newcomer to catch up", n.replica.CaughtUp)
		if final := n.replica.finalized.slot; final < tip+2+2*mostAhead {
			t.Errorf("from slot %d, it was ready for a seat at %d, where it must still abstain", tip, final)
		}
	})
}
