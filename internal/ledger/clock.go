package ledger

import (
	"math"
	"math/bits"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A ledger keeps two times and a horizon.
//
// Its own time is the highest of the seats' latest readings but f, so f liars can neither push it nor hold it. Deadlines
// and expiry use it. It goes back only when a quorum has seen it and reports a time well behind it, which is what
// happens when clocks that were wrong are put right.
//
// Active time follows it, but skips this ledger's stalls and the leaps of its clocks. Waits and suspicion use it.
//
// The horizon makes leases safe under any clocks. A ledger that lets a tree's shared locks lapse moves its horizon up to
// the end of that lease. A batch that may depend on a write that the lapse let through is stamped with its sender's horizon,
// and moves the receiver's. So it carries the news with it, and a root never commits a tree whose lease its horizon has
// reached.
//
// A batch waits while its stamp is ahead of the receiver's time. A faulty ledger can therefore end only leases whose trees
// are past their deadlines anyway. Stamping batches with the sender's time would be simpler, but then the batches of a
// ledger whose clocks had leapt would wait too, and with them the decisions that free its holds. A peer whose clocks are behind
// is spared the wait: see behind.go.

// latestTime keeps sums of times far from overflow, whatever a seat reports.
const latestTime = math.MaxInt64 / 4 / 1000

// readClocks reports whether an honest seat's reading is sure to be among those that it took.
func (l *timers) readClocks(readings []*wire.Reading) (timed bool) {
	c, set := l.clock, l.charter.Validators
	var seats uint
	for _, reading := range readings {
		seat := set.Seat(reading.Signature.GetPublicKey())
		if seat >= 0 && c.Heights[seat] <= reading.Height && reading.Height < l.chain.Height {
			c.Readings[seat], c.Heights[seat] = min(max(reading.TimeMs, 0), latestTime), reading.Height
			seats |= 1 << seat
		}
	}
	sorted := append(make([]int64, 0, limits.MostSeats), c.Readings...)
	slices.Sort(sorted)
	switch now := sorted[set.Quorum()-1]; {
	case now > c.TimeMs:
		c.ActiveMs += min(now-c.TimeMs, limits.StallMs)
		l.setTime(now)
	case l.seatsFarBehind() >= set.Quorum():
		l.setBack(now)
	}
	return bits.OnesCount(seats) > set.Faulty()
}

// setTime also forgets how far the highest readings were ahead. Their seats may be in no later block, and f + 1 clocks that
// were each wrong at another time must not add up to a leap.
func (l *timers) setTime(now int64) {
	c := l.clock
	c.TimeMs, c.ChangedAt = now, l.chain.Height
	if l.has(rule.ReadingsClamped) {
		for seat, reading := range c.Readings {
			c.Readings[seat] = min(reading, now)
		}
	}
}

func (l *timers) seatsFarBehind() (seats int) {
	c := l.clock
	for seat, reading := range c.Readings {
		if c.Heights[seat] >= c.ChangedAt && reading < c.TimeMs-limits.SetBackMs {
			seats++
		}
	}
	return seats
}

// setBack also ends the trees rooted here, whose deadlines were counted from the wrong time.
func (l *timers) setBack(now int64) {
	c, a := l.clock, agenda{l.state}
	fromMs := a.nowMs()
	l.noteSetback(c.TimeMs)
	l.setTime(now)
	a.requeueAhead(fromMs)
	c.Setbacks++
	if l.has(rule.ReadingsClamped) {
		c.SetBackMs = now
	}
	l.chain.SweepMs, l.chain.CheckpointMs, l.chain.Priority = 0, 0, 0
	l.rooted.each(func(p *presence) { p.Attempt.DeadlineMs = 0 })
	l.rooted.alarm = alarm{}
}

// latestStamp is the latest stamp that a batch may have, if it is to be consumed now.
func (l *shared) latestStamp() int64 {
	return max(l.clock.Horizon, l.clock.TimeMs+limits.StampSlackMs)
}
