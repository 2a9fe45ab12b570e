package connector_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
)

// past gives the world some deals that were booked long ago.
func (w *world) past(deals uint64) {
	for w.drawn < deals {
		w.drawn++
		id := idOf(w.drawn)
		w.states[id], w.booked, w.journal = port.Confirmed, w.booked.With(id), append(w.journal, id)
	}
}

func (w *world) lostDeals() (deals []string, _ *connector.Audit) {
	audit := must(w.witness().Audit(w.t.Context()))
	for _, f := range audit.Findings {
		if f.Kind == connector.Orphan || f.Kind == connector.Lost && !bytes.Equal(f.Hold.Terms, f.Hold.ID[:]) {
			w.t.Errorf("the audit finds %v", f)
		}
		if f.Kind == connector.Lost {
			deals = append(deals, f.Booked.ID)
		}
	}
	return deals, audit
}

func TestAnAuditNamesTheLostOrdersAndReadsNoFurtherBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.past(3000)
		w.states[idOf(2998)] = port.Held
		delete(w.states, idOf(3000))
		if deals, audit := w.lostDeals(); fmt.Sprint(deals) != "[sale-2998 sale-3000]" || audit.Unnamed().Count != 0 || w.read > 1024 {
			t.Errorf("it names %v, leaves %v, and has read %d events", deals, audit.Unnamed(), w.read)
		}
		delete(w.states, idOf(5))
		if deals, _ := w.lostDeals(); fmt.Sprint(deals) != "[sale-5 sale-2998 sale-3000]" {
			t.Errorf("it names %v", deals)
		}
		w.kept = 2900
		deals, audit := w.lostDeals()
		if len(deals) != 2 || audit.Unnamed() != (port.Tally{}).With(idOf(5)) || len(audit.Notes) != 1 {
			t.Errorf("with pruned history it names %v, leaves %v, and notes %q", deals, audit.Unnamed(), audit.Notes)
		}
	})
}

func TestAWitnessDoubtsFromTheFirstOrderThatMayBeLost(t *testing.T) {
	inWorld(t, func(w *world) {
		w.past(10)
		w.kept = 5
		w.start()
		for _, step := range []struct {
			id    uint64
			state port.State
			want  string
		}{
			{8, port.Unknown, idOf(8).String()}, {2, port.Unknown, port.ID{}.String()},
			{2, port.Confirmed, idOf(8).String()}, {8, port.Confirmed, ""},
		} {
			w.with(func() { w.states[idOf(step.id)] = step.state })
			time.Sleep(4 * time.Second)
			w.with(func() {
				if got := fmt.Sprintf("%x", w.doubtedFrom); got != step.want {
					t.Errorf("once %d is %v, it doubts from %q", step.id, step.state, got)
				}
			})
		}
	})
}

func TestALostOrderIsTriedAgainWhileTheBooksDiffer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.past(10)
		delete(w.states, idOf(10))
		delete(w.states, idOf(9))
		id := idOf(9)
		w.booked, w.again = w.booked.Without(id), id[:]
		w.list(port.Try, id)
		w.start()
		w.expectBooked(time.Second, 10)
	})
}

func TestAnAuditNamesTheConfirmsThatTheLedgerHasNotDrawn(t *testing.T) {
	inWorld(t, func(w *world) {
		w.past(3)
		forgotten := port.NewID(idOf(1).Series()-1, 7)
		w.states[forgotten], w.states[port.NewID(forgotten.Series(), 8)] = port.Confirmed, port.Cancelled
		_, audit := w.lostDeals()
		last := audit.Findings[len(audit.Findings)-1]
		if len(audit.Findings) != 2 || last.Kind != connector.Forgotten || last.Hold.ID != forgotten ||
			audit.Unnamed() != (port.Tally{}) {
			t.Errorf("it finds %v, and leaves %v", audit.Findings, audit.Unnamed())
		}
	})
}
