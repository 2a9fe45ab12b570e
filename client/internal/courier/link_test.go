package courier

import (
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestAnErrandThatHasEndedOrMovedIsNotWritten(t *testing.T) {
	c, now := greetedCourier(t)
	first := c.seats.records[0].session
	ended, moved, kept := c.Send(now, new(wire.Item), nil), c.Send(now, new(wire.Item), nil), c.Send(now, new(wire.Item), nil)
	c.Flush()
	c.End(ended)
	c.resend(now, moved, 1)
	c.Flush()
	if items, _ := first.take(); len(items) != 1 || items[0] != kept.item {
		t.Errorf("the first validator is sent %v", items)
	}
	if items, _ := moved.holder.take(); len(items) != 1 || items[0] != moved.item {
		t.Errorf("the second validator is sent %v", items)
	}
}

func TestABacklogIsWaitedForOnlyIfAnHonestValidatorHasOneToo(t *testing.T) {
	for _, slow := range []int{seven.Faulty, seven.Faulty + 1} {
		c, now := greetedCourier(t)
		var errands []*Errand
		for c.seats.current = range slow {
			errands = append(errands, c.Send(now, new(wire.Item), nil))
		}
		c.Flush()
		holder := errands[0].holder
		for range 2 * overdueAfter / Tick {
			now = now.Add(Tick)
			c.Sweep(now)
		}
		if waits := errands[0].holder == holder && errands[0].rescues == 0; waits != (slow > seven.Faulty) {
			t.Errorf("with %d slow readers, the errand waits: %v", slow, waits)
		}
	}
}

// pageWait is a courier whose first validator is asked for a page, while an earlier update from the second is on the link.
type pageWait struct {
	*Courier
	now  time.Time
	page *Errand
}

func (w *pageWait) ask(seat int) *Errand {
	w.seats.current = seat
	defer func() { w.seats.current = 0 }()
	return w.Send(w.now, &wire.Item{Signed: &wire.Item_Query{Query: []byte("query")}}, nil)
}

func (w *pageWait) askForPage() {
	w.page = w.ask(0)
	w.page.ExpectPage()
}

// wantHeld checks how long the page is waited for. The other update grows steadily for a while, and then once in each stall.
// With no stall it is whole after that while, and the next begins.
func (w *pageWait) wantHeld(t *testing.T, steady, stall, want time.Duration) {
	t.Helper()
	s, other := w.seats.records[0].session, w.seats.records[1].session
	other.received = new(atomic.Int64)
	var held time.Duration
	for ; w.page.holder == s && held < time.Hour; held += Tick {
		if stall == 0 && held%(steady+Tick) == 0 {
			other.finishUpdate()
		}
		if held <= steady || stall == 0 || held%stall == 0 {
			other.received.Add(arrivingBytes)
		}
		w.Sweep(w.now.Add(held))
	}
	if held < want || held > want+2*overdueAfter || s.pages != 0 {
		t.Errorf("it was waited for for %v, and %d pages are still expected", held, s.pages)
	}
}

func TestAPageIsWaitedForThroughStallsButNotForEver(t *testing.T) {
	for name, c := range map[string]struct{ steady, stall, held time.Duration }{
		"it stalls now and then":         {250 * time.Millisecond, 3 * time.Second, 5 * time.Minute},
		"it has stopped":                 {250 * time.Millisecond, time.Hour, 8 * time.Second},
		"others' updates are each slow":  {250 * time.Millisecond, 0, 5 * time.Minute},
		"others' updates are each quick": {225 * time.Millisecond, 0, 0},
		"others' updates arrive at once": {0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var w pageWait
			w.Courier, w.now = greetedCourier(t)
			w.askForPage()
			w.wantHeld(t, c.steady, c.stall, c.held)
		})
	}
}

func TestAPageLosesItsExcuseOnlyIfALaterQueryIsAnsweredElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		held  time.Duration
		steps func(*pageWait)
	}{
		"a later one elsewhere": {0, func(w *pageWait) {
			w.askForPage()
			w.End(w.ask(1))
		}},
		"a later one elsewhere, and then another page is asked for": {0, func(w *pageWait) {
			w.askForPage()
			w.End(w.ask(1))
			w.askForPage()
		}},
		"a later one at the same validator": {pageCap, func(w *pageWait) {
			w.askForPage()
			w.End(w.ask(0))
		}},
		"an earlier one elsewhere": {pageCap, func(w *pageWait) {
			earlier := w.ask(1)
			w.askForPage()
			w.End(earlier)
		}},
		"one elsewhere that began before the page moved here": {pageCap, func(w *pageWait) {
			w.page = w.ask(2)
			w.page.ExpectPage()
			earlier := w.ask(1)
			w.dispatch(w.now, w.page, 0)
			w.End(earlier)
		}},
		"one that overtook a page which has since come": {pageCap, func(w *pageWait) {
			w.askForPage()
			w.End(w.ask(1))
			w.End(w.page)
			w.askForPage()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var w pageWait
			w.Courier, w.now = greetedCourier(t)
			c.steps(&w)
			w.wantHeld(t, 250*time.Millisecond, 3*time.Second, c.held)
		})
	}
}

func TestALargeAnswerIsWaitedForWhileItArrives(t *testing.T) {
	c, now := greetedCourier(t)
	s := c.seats.records[0].session
	s.received = new(atomic.Int64)
	query := c.Send(now, &wire.Item{Signed: &wire.Item_Query{Query: []byte("list")}}, nil)
	sweepFor := func(length time.Duration) {
		for range length / Tick {
			now = now.Add(Tick)
			s.received.Add(arrivingBytes / 4)
			c.Sweep(now)
		}
	}
	if sweepFor(DownloadCap / 2); query.holder != s || query.rescues > 0 {
		t.Fatal("another validator was asked while the answer was arriving")
	}
	if sweepFor(DownloadCap/2 + 2*overdueAfter); query.holder == s {
		t.Error("an answer that never ends holds the query")
	}
}
