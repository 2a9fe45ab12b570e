package process

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice lets a thread finish a block before another gets its core. Linux heeds it from version 6.12.
const timeSlice = 10 * time.Millisecond

// firstNice is the niceness that the process was started with.
var firstNice = sync.OnceValues(func() (int32, error) {
	attributes, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil {
		return 0, err
	}
	return attributes.Nice, nil
})

// schedule makes every thread a batch task, so that validators that share a core do not preempt each other at every
// message, and sets its priority. A policy that the operator chose stays.
//
// A new thread takes its settings from the one that starts it, so this goes on until it finds none to change.
func schedule(urgency Urgency) error {
	const leastNice, mostNice = -20, 19
	nice, err := firstNice()
	if err != nil {
		return err
	}
	nice = min(max(nice-int32(urgency), leastNice), mostNice)
	wanted := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: nice, Runtime: uint64(timeSlice)}
	for changed, seen := true, map[int]bool{}; changed; {
		changed = false
		threads, err := threadIDs()
		if err != nil {
			return err
		}
		for _, id := range threads {
			if seen[id] {
				continue
			}
			seen[id], changed = true, true
			attributes, err := unix.SchedGetAttr(id, 0)
			if err == nil && (attributes.Policy == unix.SCHED_NORMAL || attributes.Policy == unix.SCHED_BATCH) {
				err = unix.SchedSetAttr(id, &wanted, 0)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("ask for batch scheduling at niceness %d: %w", wanted.Nice, err)
			}
		}
	}
	return nil
}
