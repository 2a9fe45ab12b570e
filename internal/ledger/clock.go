package ledger

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A ledger keeps three times, none of which goes back.
//
// Its own time is the third-highest of the seats' latest readings, so two liars can neither push it nor hold it.
// A seat's reading may go back: if its highest were kept, three clocks that were each wrong once would add up.
// Deadlines and expiry use it.
//
// Active time follows it, but skips this ledger's stalls and idle spells. Waits and suspicion use it.
//
// Logical time is at or past every stamp received, and leases use it. After a peer's time leaps ahead, logical time
// must go on advancing, so the ledger keeps the size of the leap as a lead over its own time. Keeping the whole
// difference would ratchet: a stamp that arrives while the ledger's own time is a little stale would raise the lead,
// then the peer's, and so on for ever. So the lead stays a slack short of the stamp.

// latestTime keeps sums of times far from overflow, whatever a peer stamps.
const latestTime = math.MaxInt64 / 4

func (l *Ledger) readClocks(readings []*wire.Reading) {
	c := l.clock
	for _, reading := range readings {
		seat := l.charter.Validators.Seat(reading.Signature.GetPublicKey())
		if seat >= 0 && c.Heights[seat] <= reading.Height && reading.Height < l.chain.Height {
			c.Readings[seat], c.Heights[seat] = min(reading.TimeMs, latestTime), reading.Height
		}
	}
	sorted := slices.Sorted(slices.Values(c.Readings))
	now := max(c.TimeMs, sorted[limits.Seats-1-limits.Faulty])
	c.ActiveMs += min(now-c.TimeMs, limits.StallMs)
	c.TimeMs = now
	c.Logical = max(c.Logical, now+c.Lead)
}

func (l *Ledger) mergeStamp(stamp int64) {
	c := l.clock
	stamp = min(max(stamp, 0), latestTime)
	c.Logical = max(c.Logical, stamp)
	c.Lead = max(c.Lead, stamp-c.TimeMs-limits.LeadSlackMs)
}
