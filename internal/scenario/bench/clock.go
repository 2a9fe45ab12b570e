package bench

import (
	"context"
	"fmt"
	"time"
)

const (
	clockEvery = 100 * time.Millisecond
	// Reading the two clocks is not atomic, so a difference counts only if it is this large, and lasts.
	leastStep = 20 * time.Millisecond
)

// Step is a jump of the driver's wall clock during a run. A ledger's times are by the wall clock and the driver's own are
// not, so the audit cannot compare them across one.
type Step struct {
	AtMs float64 `json:"at_ms"`
	ByMs float64 `json:"by_ms"`
}

func (s Step) String() string {
	return fmt.Sprintf("this machine's clock was stepped by %+.3f s at %.1f s, so the times of this run cannot be audited",
		s.ByMs/1000, s.AtMs/1000)
}

// stepFinder compares the time that has passed by the monotonic clock with that by the wall clock.
type stepFinder struct {
	offset, pending time.Duration
	steps           []Step
}

func (f *stepFinder) observe(monotonic, wall time.Duration) {
	jump := wall - monotonic - f.offset
	if jump.Abs() >= leastStep && (jump-f.pending).Abs() < leastStep/2 {
		f.steps = append(f.steps, Step{AtMs: float64(monotonic.Milliseconds()), ByMs: float64(jump.Milliseconds())})
		f.offset, jump = f.offset+jump, 0
	}
	f.pending = jump
}

func (d *driver) watchClock(ctx context.Context) []Step {
	var finder stepFinder
	for sleep(ctx, clockEvery) {
		now := time.Now()
		finder.observe(now.Sub(d.start), now.Round(0).Sub(d.start.Round(0)))
	}
	return finder.steps
}
