package connector_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func (w *world) findings() string {
	audit, err := w.witness().Audit(w.t.Context())
	if err != nil {
		w.t.Fatal(err)
	}
	return fmt.Sprint(audit.Findings)
}

func (w *world) bookTen() {
	w.deal(10)
	defer w.start()()
	w.expectBooked(time.Second, w.drawn)
}

func TestAnAuditFindsEachDifference(t *testing.T) {
	for want, spoil := range map[string]func(*world){
		"[]":                                   func(*world) {},
		"lacks 1 of the 10 confirms":           func(w *world) { delete(w.states, idOf(3)) },
		"the ledger has finished":              func(w *world) { w.drawn++; w.states[idOf(11)] = port.Held },
		"booked, and outside it is held":       func(w *world) { w.states[idOf(3)] = port.Held },
		"outside, and the ledger has finished": func(w *world) { w.drawn, w.cancelled, w.states[idOf(11)] = 11, idOf(11), port.Held },
		"knows no such id":                     func(w *world) { w.states[idOf(11)] = port.Held },
		"has booked only 10":                   func(w *world) { w.drawn++; w.states[idOf(11)] = port.Confirmed },
		"are not the ones": func(w *world) {
			w.drawn++
			w.states[idOf(11)], w.states[idOf(3)] = port.Confirmed, port.Cancelled
		},
		"has committed, and outside it is unknown": func(w *world) { w.drawn++; w.list(port.Confirm, idOf(11)) },
		"undecided when the ledger was founded again": func(w *world) {
			id := idOf(11)
			w.drawn, w.states[id] = 11, port.Held
			try := &wire.PortOrder{Verb: uint32(port.Try), Id: id[:]}
			w.splits = []*wire.OpenOrder{{Order: try, Found: uint32(port.Held), Split: true}}
		},
		"has lost the commit of its deal": func(w *world) {
			id := idOf(11)
			w.drawn, w.states[id] = 11, port.Confirmed
			try := &wire.PortOrder{Verb: uint32(port.Try), Id: id[:]}
			w.splits = []*wire.OpenOrder{{Order: try, Found: uint32(port.Confirmed), Split: true}}
		},
		"has cancelled it": func(w *world) {
			w.drawn++
			w.list(port.Cancel, idOf(11))
			w.states[idOf(11)] = port.Confirmed
		},
	} {
		inWorld(t, func(w *world) {
			w.bookTen()
			spoil(w)
			if got := w.findings(); !strings.Contains(got, want) {
				t.Errorf("got %s, and want %q", got, want)
			}
		})
	}
}

func TestDealsDuringAnAuditAreNoDifference(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bookTen()
		w.deal(1)
		w.beforeBooksRead = func() {
			w.deal(2)
			w.states[idOf(11)], w.states[idOf(12)], w.states[idOf(13)] = port.Confirmed, port.Confirmed, port.Held
		}
		if got := w.findings(); got != "[]" {
			t.Error(got)
		}
	})
}

func TestAHoldThatIsWrittenOffIsNoDifference(t *testing.T) {
	inWorld(t, func(w *world) {
		w.drawn, w.writtenOff, w.states[idOf(1)] = 1, idOf(1), port.Held
		if got := w.findings(); got != "[]" {
			t.Error(got)
		}
	})
}

func TestAnAuditNamesAnInstructionThatWasTurnedDown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.drawn, w.states[idOf(1)] = 1, port.Rejected
		w.list(port.Instruct, idOf(1))
		audit, err := w.witness().Audit(w.t.Context())
		if err != nil || len(audit.Findings) > 0 || !strings.Contains(fmt.Sprint(audit.Notes), "--write-off "+idOf(1).String()) {
			t.Errorf("got %+v, %v", audit, err)
		}
	})
}

func TestAnAuditWaitsForANodeThatLags(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bookTen()
		w.pace.Lag, w.states[idOf(10)] = time.Minute, port.Held
		caughtUp := time.Now().Add(50 * time.Second)
		w.beforeBooksRead = func() {
			if time.Now().After(caughtUp) {
				w.states[idOf(10)] = port.Confirmed
			}
		}
		if got := w.findings(); got != "[]" {
			t.Error(got)
		}
	})
}

func TestAWitnessStopsThePortWhileTheBooksDiffer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bookTen()
		w.start()
		for _, state := range []port.State{port.Confirmed, port.Unknown, port.Confirmed} {
			w.with(func() { w.states[idOf(3)] = state })
			time.Sleep(4 * time.Second)
			w.with(func() {
				if w.stopped != (state == port.Unknown) {
					t.Errorf("with a booked id %v, stopped is %v", state, w.stopped)
				}
			})
		}
	})
}
