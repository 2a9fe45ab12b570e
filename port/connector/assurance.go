package connector

import (
	"context"
	"sync"
	"time"
)

// A system that has lost commits would hold the same money for a second deal. So a witness reports the answer to a try only while
// its own last audit vouches for the system: that has reconciled, the next is not overdue, and there has been no break since it
// began. A try that is never answered is cancelled, and its deal is refused.

const (
	// assuranceWait is how long the answers to tries wait for an audit, before those tries are left to come again.
	assuranceWait = time.Second
	// An audit is overdue once it has taken overdueAfter, or overdueTimes as long as the last one if that is longer.
	overdueAfter = 10 * time.Second
	overdueTimes = 3
)

// assurance is what the last audit vouches for.
type assurance struct {
	mu sync.Mutex
	// breaks is their count when that audit began.
	breaks uint64
	until  time.Time
	// changed is closed and replaced by each audit.
	changed chan struct{}
}

func newAssurance() *assurance { return &assurance{changed: make(chan struct{})} }

func (a *assurance) set(breaks uint64, until time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	close(a.changed)
	a.breaks, a.until, a.changed = breaks, until, make(chan struct{})
}

func (a *assurance) covers(breaks uint64) (_ bool, changed <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.breaks == breaks && time.Now().Before(a.until), a.changed
}

// breaks counts the times at which the outside system may have lost commits.
func (r *run) breaks() uint64 {
	if watched, ok := r.Outside.(Watched); ok {
		return watched.Breaks()
	}
	return r.outages.Load()
}

// vouchesFor reports whether an audit covers all that the system has said since it had a count of breaks. It waits a little.
func (r *run) vouchesFor(ctx context.Context, breaks uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, assuranceWait)
	defer cancel()
	for r.breaks() == breaks {
		covered, changed := r.assurance.covers(breaks)
		if covered {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return false
}
