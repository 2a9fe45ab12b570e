package connector_test

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/port"
)

func TestARepairsTryIsNeverAnsweredAsBusy(t *testing.T) {
	inWorld(t, func(w *world) {
		id := idOf(1)
		w.again, w.states[id] = id[:], port.Busy
		w.deal(1)
		w.start()
		time.Sleep(time.Minute)
		w.with(func() {
			if !slices.ContainsFunc(w.listed, func(l listing) bool { return l.Verb == port.Try }) {
				t.Errorf("the ledger has heard the answer, and lists %v", w.listed)
			}
			delete(w.states, id)
		})
		w.expectBooked(31*time.Second, 1)
	})
}
