package validator

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"strconv"
	"sync"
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
		turns, waited := threadWaits.totals()
		if !c.readAt.IsZero() && turns > c.turns && waited >= c.waited {
			c.turnsLately, c.waitedLately = memory*c.turnsLately+float64(turns-c.turns), memory*c.waitedLately+float64(waited-c.waited)
		}
		c.readAt, c.turns, c.waited = now, turns, waited
	}
	return c.wait()
}

func (c *contention) wait() time.Duration {
	const enoughTurns = 100 // A few blocks are too little to judge by.
	return time.Duration(c.waitedLately / max(c.turnsLately, enoughTurns))
}

// waitFiles keeps each thread's file of statistics open, since opening one costs several times as much as reading it.
type waitFiles struct {
	mu   sync.Mutex
	open map[int]*os.File
}

var threadWaits = waitFiles{open: map[int]*os.File{}}

// totals returns how many turns on a core the process's living threads have had, and how many nanoseconds they waited for those.
func (w *waitFiles) totals() (turns, waited uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	threads, _ := procfs.AllThreads(os.Getpid())
	living := make(map[int]*os.File, len(threads))
	var line [80]byte
	for _, thread := range threads {
		file := w.open[thread.PID]
		if file == nil {
			file, _ = os.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", thread.PID))
		}
		w.open[thread.PID] = file
		size, _ := file.ReadAt(line[:], 0) // Nothing is read if the thread has ended.
		if fields := bytes.Fields(line[:size]); len(fields) == 3 {
			wait, _ := strconv.ParseUint(string(fields[1]), 10, 64)
			count, _ := strconv.ParseUint(string(fields[2]), 10, 64)
			turns, waited, living[thread.PID] = turns+count, waited+wait, file
			delete(w.open, thread.PID)
		}
	}
	for _, file := range w.open {
		_ = file.Close()
	}
	w.open = living
	return turns, waited
}
