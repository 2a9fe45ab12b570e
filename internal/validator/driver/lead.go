package driver

import (
	"sync"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/rule"
)

const firstResignEvery, lastResignEvery = 250 * time.Millisecond, 10 * time.Second

// aside is who wants this validator to keep from leading.
type aside struct {
	mu             sync.Mutex
	ordered, unfit bool
	cause          order.Cause
	resignAt       time.Time
	resignEvery    time.Duration
}

// StandAside says whether the validator's operator wants it to keep from leading.
func (d *Driver) StandAside(ordered bool) {
	d.setAside(&d.aside.ordered, ordered)
	if ordered && d.Leads() {
		d.step(func(time.Time) {})
	}
}

// Decline says whether the validator has found itself unfit to lead.
func (d *Driver) Decline(unfit bool) { d.setAside(&d.aside.unfit, unfit) }

func (d *Driver) setAside(reason *bool, holds bool) {
	a := &d.aside
	a.mu.Lock()
	defer a.mu.Unlock()
	if *reason == holds {
		return
	}
	*reason, a.resignAt, a.resignEvery = holds, time.Time{}, 0
	switch {
	case a.ordered:
		a.cause = order.StoodAside
	case a.unfit:
		a.cause = order.SteppedDown
	default:
		a.cause = order.Unchanged
	}
	if planner, ok := d.engine.(order.Planner); ok {
		planner.StandAside(a.cause)
	}
}

// resigns reports whether a leader that stands aside should now ask its followers to depose it, because its engine cannot plan
// the change. It asks ever more rarely, since every seat may be standing aside.
func (d *Driver) resigns(now time.Time) bool {
	a := &d.aside
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cause == order.Unchanged || now.Before(a.resignAt) || !d.Leads() || d.Plans() {
		return false
	}
	a.resignEvery = min(max(2*a.resignEvery, firstResignEvery), lastResignEvery)
	a.resignAt = now.Add(a.resignEvery)
	return true
}

// Leads reports whether this validator has caught up, and proposes the blocks.
func (d *Driver) Leads() bool { return d.CaughtUp() && d.Leader() == d.Seat() }

// Plans reports whether the ledger can change its leader without losing a block.
func (d *Driver) Plans() bool {
	_, ok := d.engine.(order.Planner)
	return ok && rule.PlacedLeaders.In(d.View().Format)
}

// Lead is the zero value if the engine keeps no such record.
func (d *Driver) Lead() order.Lead {
	if planner, ok := d.engine.(order.Planner); ok {
		return planner.Lead()
	}
	return order.Lead{}
}
