package replica

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/knownbug"
)

// The liars answer every nudge, so that none is passed over, and neither propose nor vote.
func TestTheLargestLedgerOutlastsLiarsThatLeadInARow(t *testing.T) {
	play(t, newWorldOf(1, limits.MostSeats), func(w *world) {
		w.startAll()
		w.order()
		w.run(time.Second)
		liars := w.sets[0].Faulty()
		for _, n := range w.seats[:liars] {
			n.liar = true
		}
		w.filter = func(from, _ *node, m *Message) *Message {
			return without(m, withheld{from.liar, from.liar, from.liar, from.liar})
		}
		began, honest := w.now, w.seats[liars]
		for w.submit(w.nodes...); honest.state.input < w.input; w.run(time.Second) {
			if w.now-began > 5*patience {
				t.Fatalf("the ledger has stopped\n%s", w)
			}
		}
		var verdict error
		if pause := w.now - began; pause > patience {
			verdict = fmt.Errorf("%d liars in a row stalled the ledger for %v", liars, pause)
		}
		knownbug.Expect(t, verdict, "liars in a row stalled the ledger")
	})
}
