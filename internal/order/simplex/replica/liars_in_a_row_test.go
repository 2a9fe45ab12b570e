package replica

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// The liars answer every nudge, so that none is passed over, and neither propose nor vote.
func TestTheLargestLedgerOutlastsLiarsThatLeadInARow(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 25 * time.Millisecond} {
		outlastLiars(t, delay)
	}
}

func outlastLiars(t *testing.T, delay time.Duration) {
	play(t, newWorldOf(1, limits.MostSeats), func(w *world) {
		w.delay = delay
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
		for w.submit(w.nodes...); honest.state.input < w.input; w.run(100 * time.Millisecond) {
			if w.now-began > 5*patience {
				t.Fatalf("the ledger has stopped\n%s", w)
			}
		}
		if pause := w.now - began; pause > 15*time.Second {
			t.Errorf("%d liars in a row stalled the ledger for %v", liars, pause)
		} else {
			t.Logf("the ledger stalled for %v", pause)
		}
	})
}
