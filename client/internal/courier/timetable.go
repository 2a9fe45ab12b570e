package courier

import (
	"time"

	"harbourline.example/calltree/client/internal/loop"
	"harbourline.example/calltree/wire"
)

const (
	// crowd is how many errands must be under way before new ones are held for the next block. A deal lasts about eight
	// blocks, so with fewer errands than this a request would seldom have company.
	crowd = 16
	// longestGap bounds how long a lying validator can have requests held.
	longestGap = 250 * time.Millisecond
	// spare allows for a timer that fires late.
	spare = time.Millisecond
)

// timetable says when requests must leave to be in the leader's next block. One that leaves sooner only waits there.
type timetable struct {
	// The leader closes a block at next, and then once in every gap, by its own word. The gap is zero if that is not known.
	next time.Time
	gap  time.Duration
	// The journey is the time from the start of signing until the leader has checked and queued a batch, and of its word
	// back. It is smoothed as TCP smooths a round trip.
	journey, deviation time.Duration
	// leftAt is when the last requests began to be signed.
	leftAt time.Time
}

// read takes the update of the validator in use. If that names an errand as the last that it took, the errand is given.
func (t *timetable) read(now time.Time, update *wire.Update, taken *Errand) {
	t.next = now.Add(time.Duration(update.NextBlockUs) * time.Microsecond)
	t.gap = min(time.Duration(update.BlockGapUs)*time.Microsecond, longestGap)
	if t.gap == 0 || taken == nil || taken.sends != 1 {
		return
	}
	sample := min(max(now.Sub(taken.leftAt)-time.Duration(update.TakenUsAgo)*time.Microsecond, 0), longestGap)
	if t.journey == 0 {
		t.journey = sample
	}
	t.deviation += ((sample - t.journey).Abs() - t.deviation) / 8
	t.journey += (sample - t.journey) / 8
}

// departure returns the last safe moment to leave for the first block that the last requests have not made.
func (t *timetable) departure() time.Time {
	if t.gap == 0 {
		return t.leftAt
	}
	// The leader revises its times a little, and that must not make two departures of one.
	earliest := t.leftAt.Add(t.gap / 4)
	wait := t.next.Add(-t.journey-2*t.deviation-spare).Sub(earliest) % t.gap
	if wait < 0 {
		wait += t.gap
	}
	return earliest.Add(wait)
}

// Departure returns the time until which new requests are to be gathered, since each key then signs once for all of them.
// That is for a linger, or for as long as it costs them nothing.
func (c *Courier) Departure() time.Time {
	soonest := c.timetable.leftAt.Add(loop.Linger)
	if at := c.timetable.departure(); len(c.errands) >= crowd && at.After(soonest) {
		return at
	}
	return soonest
}

// Depart notes that requests are being signed, and will be sent.
func (c *Courier) Depart(now time.Time) { c.timetable.leftAt = now }
