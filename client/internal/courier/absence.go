package courier

import "time"

// AwayAfter is how long a ledger must be quiet to count as away. It is longer than an idle ledger leaves between its blocks, and
// than a change of leader takes.
const AwayAfter = 2500 * time.Millisecond

// Quiet returns how long errands have waited with no validator's word that the ledger has made a block. It is counted in sweeps,
// so a stall of this process adds nothing. A liar cannot keep it up, since any certified answer ends it.
func (c *Courier) Quiet() time.Duration { return c.quiet }

func (c *Courier) countQuiet(now time.Time) {
	if len(c.errands) == 0 || now.Sub(c.busyAt) < arrivingGap {
		c.quiet = 0
	} else {
		c.quiet += Tick
	}
}

// Resume sends an errand that its owner had parked. The time for which that kept it past the validator's pause is held against no
// validator.
func (c *Courier) Resume(now time.Time, e *Errand) {
	kept := max(now.Sub(e.sendAt), 0)
	e.parked, e.since, e.overdueAt = false, e.since.Add(kept), e.overdueAt.Add(kept)
	if now.After(e.overdueAt) {
		c.rescue(now, e)
	} else {
		c.resend(now, e, 0)
	}
}
