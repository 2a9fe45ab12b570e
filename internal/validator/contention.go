package validator

import (
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// contentionEvery is how often a busy validator asks the kernel how long its threads have waited.
const contentionEvery = 400 * time.Millisecond

// contention measures how long a thread of this process that is ready to run usually waits for a core. That is right for a
// process that is confined to some cores or to a quota, as the idle time of the whole machine would not be.
type contention struct {
	readAt time.Time
	// The totals at the last reading, and sums of their increases that fade in about a second.
	turns, waited             uint64
	turnsLately, waitedLately float64
}

// read returns zero on a system that does not report the waits.
func (c *contention) read(now time.Time) time.Duration {
	if passed := now.Sub(c.readAt); passed >= contentionEvery {
		memory := math.Exp(-passed.Seconds())
		var turns, waited uint64
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			stat, _ := thread.Schedstat() // A thread may have ended.
			turns, waited = turns+stat.RunTimeslices, waited+stat.WaitingNanoseconds
		}
		if !c.readAt.IsZero() && turns > c.turns && waited >= c.waited {
			c.turnsLately, c.waitedLately = memory*c.turnsLately+float64(turns-c.turns), memory*c.waitedLately+float64(waited-c.waited)
		}
		c.readAt, c.turns, c.waited = now, turns, waited
	}
	return c.wait()
}

func (c *contention) wait() time.Duration {
	const enoughTurns = 200 // A few blocks are too little to judge by.
	return time.Duration(c.waitedLately / max(c.turnsLately, enoughTurns))
}
