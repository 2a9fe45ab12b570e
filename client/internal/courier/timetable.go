package courier

import (
	"time"

	"harbourline.example/calltree/wire"
)

const (
	// crowd is how many errands must be under way before new ones are held for the next block. A deal lasts about eight
	// blocks, so with fewer errands than this a request would seldom have company.
	crowd = 16
	// Requests leave this part of a gap before the leader closes its block, to be signed, carried and checked.
	leadDivisor = 4
	// longestGap bounds how long a lying validator can have requests held.
	longestGap = 250 * time.Millisecond
)

// timetable is when the leader closes its blocks, by its own word. The gap is zero if that is not known.
type timetable struct {
	next time.Time
	gap  time.Duration
}

func readTimetable(now time.Time, update *wire.Update) timetable {
	return timetable{
		next: now.Add(time.Duration(update.NextBlockUs) * time.Microsecond),
		gap:  min(time.Duration(update.BlockGapUs)*time.Microsecond, longestGap),
	}
}

// after returns the last safe moment to leave for the first block that requests which left at a time have not made.
func (t timetable) after(left time.Time) time.Time {
	if t.gap == 0 {
		return left
	}
	lead := t.gap / leadDivisor
	wait := t.next.Sub(left.Add(2*lead)) % t.gap
	if wait < 0 {
		wait += t.gap
	}
	return left.Add(lead + wait)
}

// Departure returns the time until which requests may be held at no cost, given when the last ones left. They would
// otherwise wait for the same block in the leader's queue.
func (c *Courier) Departure(left time.Time) time.Time {
	if len(c.errands) < crowd {
		return left
	}
	return c.timetable.after(left)
}
