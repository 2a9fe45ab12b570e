package courier

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

type pauses []time.Duration

func (p *pauses) Bounced(now, again time.Time) bool {
	*p = append(*p, again.Sub(now))
	return false
}

func (*pauses) Denied(*wire.Decline, bool) {}

func TestThePauseAfterABounceGrowsOnlyWhileNothingIsAnswered(t *testing.T) {
	var got pauses
	now, s := time.Unix(1000, 0), &session{}
	e := &Errand{owner: &got}
	c := &Courier{errands: map[uint64]*Errand{1: e}}
	for n := range 5 {
		if now = now.Add(time.Millisecond); n >= 3 {
			c.Progress(now, &Errand{}, 0)
		}
		e.holder = s
		c.decline(now, s, &wire.Decline{Tag: 1, Code: request.Busy})
	}
	if want := (pauses{Tick, 2 * Tick, 4 * Tick, Tick, Tick}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

type parker struct{ pauses }

func (*parker) Bounced(_, _ time.Time) bool { return true }

// A slow validator may show a call's commit after another has bounced it. The call must then go on asking until it is applied.
func TestAParkedErrandThatIsAnsweredIsSentAgain(t *testing.T) {
	c, now := greetedCourier(t)
	e := c.Send(now, new(wire.Item), new(parker))
	c.decline(now, e.holder, &wire.Decline{Tag: e.item.Tag, Code: request.Busy})
	now = now.Add(busyCap)
	if c.Sweep(now); e.holder != nil {
		t.Fatal("it has been sent while it was parked")
	}
	c.Progress(now, e, 0)
	if c.Sweep(now.Add(Tick)); e.holder == nil {
		t.Error("no validator is asked for its next answer")
	}
}

func tryAnother(e *Errand) []*wire.Decline {
	return []*wire.Decline{{Tag: e.item.Tag, Code: request.Busy, TryAnother: true}}
}

func TestALeaderWithAFullDiskIsLeftAtOnceAndSlowsNobody(t *testing.T) {
	var got pauses
	c, now := greetedCourier(t)
	leader, next := c.seats.records[0].session, c.seats.records[1].session
	e := c.Send(now, new(wire.Item), &got)
	c.Flush()
	c.heard(now, leader, &wire.Update{Leader: 0, Declines: tryAnother(e)}, nil)
	if c.Flush(); e.holder != next || len(got) > 0 || e.Resent() {
		t.Fatalf("the errand is with seat %d after the pauses %v, and counts as resent: %v", e.seat, got, e.Resent())
	}
	if c.heard(now, next, &wire.Update{Leader: 0}, nil); c.Send(now, new(wire.Item), &got).holder != next {
		t.Error("a new errand goes to the leader again")
	}
	c.heard(now, next, &wire.Update{Declines: []*wire.Decline{{Tag: e.item.Tag, Code: request.Busy}}}, nil)
	if e.holder != nil || len(got) != 1 {
		t.Errorf("the ledger is busy as well, and the pauses are %v", got)
	}
}

func TestNoSeatPassesAnErrandOnTwiceWithoutAPause(t *testing.T) {
	var got pauses
	c, now := greetedCourier(t)
	e := c.Send(now, new(wire.Item), &got)
	for range seven.Seats + 1 {
		if e.holder != nil {
			c.heard(now, e.holder, &wire.Update{Leader: -1, Declines: tryAnother(e)}, nil)
		}
	}
	if e.holder != nil || len(got) != 1 {
		t.Errorf("every seat says to try another, and the pauses are %v", got)
	}
}

func TestErrandsLeaveOldestFirst(t *testing.T) {
	s := &session{}
	for _, tag := range []uint64{3, 1, 2} {
		s.pending = append(s.pending, &Errand{item: &wire.Item{Tag: tag}, holder: s})
	}
	s.flush()
	items, _ := s.take()
	if len(items) != 3 {
		t.Fatalf("%d errands leave", len(items))
	}
	for n, item := range items {
		if item.Tag != uint64(n+1) {
			t.Errorf("errand %d leaves in place %d", item.Tag, n+1)
		}
	}
}
