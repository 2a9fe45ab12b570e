package courier

import (
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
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
	for _, slow := range []int{limits.Faulty, limits.Faulty + 1} {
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
		if waits := errands[0].holder == holder && errands[0].rescues == 0; waits != (slow > limits.Faulty) {
			t.Errorf("with %d slow readers, the errand waits: %v", slow, waits)
		}
	}
}

func TestAPageIsWaitedForThroughStallsButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		stall, held     time.Duration
		fast, overtaken bool
	}{
		"it stalls now and then":              {stall: 3 * time.Second, held: pageCap},
		"it has stopped":                      {stall: time.Hour, held: pageGap},
		"others' updates arrive at once":      {stall: Tick, fast: true},
		"a later query is answered elsewhere": {stall: Tick, overtaken: true},
	} {
		courier, began := greetedCourier(t)
		s := courier.seats.records[0].session
		// The bytes are those of an earlier page, from another validator.
		earlier := courier.session(began, 1)
		earlier.greeted, earlier.received = true, new(atomic.Int64)
		query := courier.Send(began, &wire.Item{Signed: &wire.Item_Query{Query: []byte("list")}}, nil)
		query.ExpectPage()
		if !c.fast {
			earlier.begunAt, earlier.arrivedAt = began.Add(-slowUpdate), began
		}
		if c.overtaken {
			later := courier.Send(began, &wire.Item{Signed: &wire.Item_Query{Query: []byte("read")}}, nil)
			courier.dispatch(began, later, 1)
			courier.End(later)
		}
		var held time.Duration
		for ; query.holder == s && held < time.Hour; held += Tick {
			if held%c.stall == 0 {
				earlier.received.Add(arrivingBytes)
			}
			courier.Sweep(began.Add(held))
			if c.fast {
				earlier.finishUpdate()
			}
		}
		if held < c.held || held > c.held+2*overdueAfter || s.pages != 0 {
			t.Errorf("%s: it was waited for for %v, and %d pages are still expected", name, held, s.pages)
		}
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
