package process

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// heapShare is how much of a cgroup's memory the Go runtime aims to stay within. The state's cache lies outside it.
const heapShare = 0.6

func suitSystem() error {
	_, err := memlimit.Set(memlimit.WithRatio(heapShare))
	return errors.Join(err, scheduleAsBatch())
}

func memoryLimit() int64 {
	limit, _ := memlimit.FromCgroup() // It is zero if there is none.
	return int64(min(limit, math.MaxInt64))
}

// scheduleAsBatch keeps validators that share a core from preempting each other at every message. A new thread takes its
// policy from the one that starts it, so this goes on until it finds none to change. A policy that the operator chose stays.
func scheduleAsBatch() error {
	for changed := true; changed; {
		changed = false
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			attributes, err := unix.SchedGetAttr(id, 0)
			if err == nil && attributes.Policy == unix.SCHED_NORMAL {
				changed, err = true, unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice}, 0)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("ask for batch scheduling: %w", err)
			}
		}
	}
	return nil
}
