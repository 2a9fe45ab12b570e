package client

import (
	"context"
	"sync"
	"time"
)

const (
	// The process has stood still if the time has not been read for standstill, although it is read at every pulse.
	pulse      = time.Second
	standstill = 3 * pulse
)

// vigil notices when this process has stood still, as it does when it is stopped or its machine sleeps.
type vigil struct {
	start sync.Once

	mu             sync.Mutex
	seenAt, wokeAt time.Time
}

// look returns the time, and when the last standstill ended. Whoever looks first after one notices it.
func (v *vigil) look() (now, wokeAt time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now = time.Now()
	if !v.seenAt.IsZero() && now.Sub(v.seenAt) > standstill {
		v.wokeAt = now
	}
	v.seenAt = now
	return now, v.wokeAt
}

func (v *vigil) stoodStillSince(at time.Time) bool {
	_, wokeAt := v.look()
	return wokeAt.After(at)
}

func (v *vigil) keep(ctx context.Context) {
	for pulses := time.Tick(pulse); ; {
		select {
		case <-pulses:
			v.look()
		case <-ctx.Done():
			return
		}
	}
}

// patience is how long a silent ledger is waited for. That is until the caller's deadline, if there is one. A wait that the
// client has chosen begins again after a standstill, since the ledger could not be heard then.
type patience struct {
	until time.Time
	// These are unset for a caller's deadline.
	vigil  *vigil
	length time.Duration
}

func (c *Client) patience(ctx context.Context) patience {
	if at, ok := ctx.Deadline(); ok {
		return patience{until: at}
	}
	return c.patientFor(DefaultPatience)
}

func (c *Client) patientFor(length time.Duration) patience {
	return patience{until: c.watchFromNow().Add(length), vigil: &c.vigil, length: length}
}

// watchFromNow returns a time after which every standstill is noticed.
func (c *Client) watchFromNow() time.Time {
	c.vigil.start.Do(func() { go c.vigil.keep(c.ctx) })
	now, _ := c.vigil.look()
	return now
}

// lasts reports whether it has not yet run out at a time.
func (p patience) lasts(at time.Time) bool {
	if at.Before(p.until) || p.vigil == nil {
		return at.Before(p.until)
	}
	_, wokeAt := p.vigil.look()
	return at.Before(wokeAt.Add(p.length))
}
