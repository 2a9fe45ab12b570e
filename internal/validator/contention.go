package validator

import (
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// contentionEvery is how often a busy validator asks the kernel how long its threads have waited.
const contentionEvery = 200 * time.Millisecond

// contention measures how long this process waits for a core, for each unit of time that it runs. That is right for a
// process that is confined to some cores or to a quota, as the idle time of the whole machine would not be.
type contention struct {
	readAt time.Time
	// The totals at the last reading, and sums of their increases that fade in about a second.
	ran, waited             uint64
	ranLately, waitedLately float64
}

// read returns zero on a system that does not report the waits.
func (c *contention) read(now time.Time) float64 {
	if passed := now.Sub(c.readAt); passed >= contentionEvery {
		memory := math.Exp(-passed.Seconds())
		var ran, waited uint64
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			stat, _ := thread.Schedstat() // A thread may have ended.
			ran, waited = ran+stat.RunningNanoseconds, waited+stat.WaitingNanoseconds
		}
		if !c.readAt.IsZero() && ran > c.ran && waited >= c.waited {
			c.ranLately, c.waitedLately = memory*c.ranLately+float64(ran-c.ran), memory*c.waitedLately+float64(waited-c.waited)
		}
		c.readAt, c.ran, c.waited = now, ran, waited
	}
	return c.ratio()
}

func (c *contention) ratio() float64 {
	// The work of a few blocks is too little to judge by.
	return c.waitedLately / max(c.ranLately, float64(contentionEvery/4))
}
