package client

import (
	"slices"
	"time"

	"harbourline.example/calltree/wire"
)

const (
	// A ledger's validators are asked how they are once it has certified nothing for doubtAfter, with pile calls undecided.
	pile       = 64
	doubtAfter = 2 * time.Second
	doubtGap   = 500 * time.Millisecond
)

// absence notices that a root has stopped. A call that is signed must be followed to its end, so all those that were signed in an
// outage would run when it is over, long past their patience. Further calls therefore wait unsigned.
//
// Silence alone does not show it, since all the undecided trees may be waiting for another ledger, and calls that do not need
// that one must go on. So it also takes that no honest validator is known to be ready. The courier's Quiet shows it sooner, but
// only by the age of the last block, which validators of format 6 do not state.
type absence struct {
	absent, asking bool
	askAt, endedAt time.Time
	// heard counts the ledger's statements. One that arrives while the validators are being asked overrules them.
	heard uint64
	// ask calls back on the ledger's loop.
	ask func(done func(now time.Time, stalled bool))
}

func (a *absence) end(now time.Time) {
	a.absent, a.askAt, a.endedAt = false, now.Add(doubtAfter), now
	a.heard++
}

// lasted returns how long a root that has stopped has been silent, or else zero.
func (a *absence) lasted(now time.Time) time.Duration {
	if !a.absent {
		return 0
	}
	return now.Sub(a.endedAt)
}

func (a *absence) sweep(now time.Time, undecided int) {
	if undecided < pile {
		a.end(now)
	}
	if a.asking || now.Before(a.askAt) {
		return
	}
	heard := a.heard
	a.asking = true
	a.ask(func(now time.Time, stalled bool) {
		a.asking = false
		if a.heard == heard {
			a.absent, a.askAt = stalled, now.Add(doubtGap)
		}
	})
}

// stalled reports whether all those of a ledger's validators that say they are ready may be lying.
func (c *Client) stalled(ledger string) bool {
	validators, _ := c.Validators(ledger) // It has a route, so it is known.
	ready := slices.DeleteFunc(healths(c.ctx, validators), func(health *wire.HealthResponse) bool { return !health.Ready })
	return len(ready) < validators[0].set.Witnesses()
}
