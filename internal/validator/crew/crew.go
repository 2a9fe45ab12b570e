// Package crew decides how many threads a validator lends to its ledger. No result depends on that.
//
// Threads raise a ledger's ceiling, but make each deal dearer, and each wave waits for the slowest of them. So they are lent only
// while one thread would be more than half busy, and taken back for a while if they find no free cores.
package crew

import (
	"cmp"
	"runtime"
	"time"

	"harbourline.example/calltree/internal/thread"
)

const (
	// Most is the most threads that can be asked for. Past usualMost, only very dear contracts gain.
	Most      = 64
	usualMost = 16
	// least is about how many payments take as long as waking the threads.
	least = 32
	// window is how much time each choice is based on, and rest how long threads stay away once they have found the cores taken.
	window = 500 * time.Millisecond
	rest   = 10 * time.Second
)

// Crew implements ledger.Crew. Only the goroutine that executes blocks may use it.
type Crew struct {
	thread.Runtime
	// fixed is how many threads every block gets, or zero.
	fixed, lent  int
	began, rests time.Time
	// In this window: how long blocks have taken, how long their own thread had a core, and how long other threads have worked.
	wall, own time.Duration
	helped    [Most]struct {
		time.Duration
		_ [120]byte // Each thread writes to its own line of the cache.
	}
}

// New returns a crew that always lends so many threads, or one that chooses if that is zero.
func New(threads int) *Crew { return &Crew{fixed: min(threads, Most), lent: 1} }

// Threads implements ledger.Crew.
func (c *Crew) Threads() int { return c.lent }

// Least implements ledger.Crew.
func (*Crew) Least() int { return least }

// Spread implements ledger.Crew.
func (c *Crew) Spread(threads, jobs int, do func(thread, job int)) {
	c.Runtime.Spread(threads, jobs, func(thread, job int) {
		began := c.Now()
		do(thread, job)
		c.helped[thread].Duration += c.Since(began)
	})
}

// Rush lends threads for a rare job that keeps the ledger from its blocks, however few those have. It leaves a core for votes.
func (c *Crew) Rush(job func()) {
	lent, helped := c.lent, c.helped
	c.lent = cmp.Or(c.fixed, min(runtime.GOMAXPROCS(0)-1, usualMost), 1)
	job()
	c.lent, c.helped = lent, helped
}

// Begin chooses the threads of a block. One that is executed again after a restart gets only one, so that no fault in sharing out
// its work could stop a validator for good.
func (c *Crew) Begin(now time.Time, again bool) {
	switch passed := now.Sub(c.began); {
	case again:
		c.lent = 1
	case c.fixed > 0:
		c.lent = c.fixed
	case passed >= window:
		c.lent = c.choose(now, passed)
	default:
		return
	}
	c.began, c.wall, c.own = now, 0, 0
	clear(c.helped[:])
}

// End takes how long a block took, and for how much of that its own thread had a core. It returns the block's work, by which the
// ledger is paced. Waiting for other threads is part of that, though waiting for a core is not.
func (c *Crew) End(wall, own time.Duration) time.Duration {
	c.wall, c.own = c.wall+wall, c.own+own
	if c.lent > 1 {
		return wall
	}
	return own
}

func (c *Crew) choose(now time.Time, passed time.Duration) int {
	work := c.own
	for thread := 1; thread < c.lent; thread++ {
		work += c.helped[thread].Duration
	}
	switch {
	case c.lent > 1 && c.wall > 2*c.own:
		c.rests = now.Add(rest)
		return 1
	case now.Before(c.rests), work < passed/2, c.lent == 1 && c.wall > c.own+c.own/4:
		return 1
	}
	return min(runtime.GOMAXPROCS(0), usualMost)
}
