package replica

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/placement"
)

func TestASeatThatHasYetToReportDoesNotMakeLiarsCredible(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		r := w.seats[0].replica
		for seat := range r.keys {
			trips := slices.Repeat([]time.Duration{80 * time.Millisecond}, len(r.keys))
			r.peers[seat].survey = &survey{Survey: placement.Survey{Trips: trips}}
		}
		r.peers[4].survey.Trips[0], r.peers[5].survey.Trips[0], r.peers[6].survey = time.Second, time.Second, nil
		if r.chart().Better(1, 0) {
			t.Error("two seats were believed")
		}
		r.peers[6].unlinked = true
		if !r.chart().Better(1, 0) {
			t.Error("two seats were not believed, though a third is down")
		}
	})
}
