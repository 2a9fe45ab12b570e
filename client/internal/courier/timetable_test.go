package courier

import (
	"testing"
	"time"

	"harbourline.example/calltree/client/internal/loop"
	"harbourline.example/calltree/wire"
)

func TestOnlyABusyClientWaitsAndOnlyUntilJustBeforeABlock(t *testing.T) {
	now := time.Unix(1000, 0)
	at := func(ms int) time.Time { return now.Add(time.Duration(ms) * time.Millisecond) }
	c := &Courier{errands: map[uint64]*Errand{}}
	// A batch that left 14 ms ago was taken 5 ms ago, so with the spare millisecond one must leave 10 ms before a block.
	taken := &Errand{leftAt: at(-14), sends: 1}
	c.timetable.read(now, &wire.Update{NextBlockUs: 30_000, BlockGapUs: 40_000, TakenUsAgo: 5000}, taken)
	if c.Depart(now); c.Departure() != now.Add(loop.Linger) {
		t.Errorf("an idle client waits until %v", c.Departure())
	}
	for tag := range uint64(crowd) {
		c.errands[tag] = nil
	}
	for left, want := range map[int]int{-20: 20, 0: 20, 19: 60, 20: 60, 25: 60, 61: 100, -100: -60} {
		if c.Depart(at(left)); c.Departure() != at(want) {
			t.Errorf("after leaving at %d ms, it leaves at %v, not %d ms", left, c.Departure().Sub(now), want)
		}
	}
	for range 100 {
		c.timetable.read(now, &wire.Update{NextBlockUs: 30_000, BlockGapUs: 40_000}, &Errand{leftAt: at(-94), sends: 1})
	}
	if c.Depart(now); c.Departure().Sub(at(15)).Abs() > time.Millisecond {
		t.Errorf("a distant client leaves at %v for the block at 110 ms", c.Departure().Sub(now))
	}
	c.timetable.read(now, &wire.Update{NextBlockUs: 1 << 30, BlockGapUs: 1 << 31}, nil)
	if got := c.Departure().Sub(now); got > blameAfter {
		t.Errorf("a liar has requests held for %v", got)
	}
	if c.timetable.read(now, &wire.Update{}, nil); c.Departure() != now.Add(loop.Linger) {
		t.Error("it waits for a validator that does not lead")
	}
}
