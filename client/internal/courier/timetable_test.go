package courier

import (
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

func TestOnlyABusyClientWaitsAndOnlyUntilJustBeforeABlock(t *testing.T) {
	now := time.Unix(1000, 0)
	at := func(ms int) time.Time { return now.Add(time.Duration(ms) * time.Millisecond) }
	c := &Courier{errands: map[uint64]*Errand{}, timetable: readTimetable(now, &wire.Update{NextBlockUs: 30_000, BlockGapUs: 40_000})}
	if got := c.Departure(now); got != now {
		t.Errorf("an idle client waits until %v", got)
	}
	for tag := range uint64(crowd) {
		c.errands[tag] = nil
	}
	for left, want := range map[int]int{-20: 20, 0: 20, 19: 60, 20: 60, 25: 60, 61: 100, -100: -60} {
		if got := c.Departure(at(left)); got != at(want) {
			t.Errorf("after leaving at %d ms, it leaves at %v, not %d ms", left, got.Sub(now), want)
		}
	}
	c.timetable = readTimetable(now, &wire.Update{NextBlockUs: 1 << 30, BlockGapUs: 1 << 31})
	if got := c.Departure(now).Sub(now); got > blameAfter {
		t.Errorf("a liar has requests held for %v", got)
	}
	if c.timetable = readTimetable(now, &wire.Update{}); c.Departure(now) != now {
		t.Error("it waits for a validator that does not lead")
	}
}
