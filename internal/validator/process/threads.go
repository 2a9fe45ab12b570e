package process

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Whenever one goroutine hands work to another, Go wakes a second thread to look for it, and that thread usually finds none. A
// validator that needs a fraction of a core spends about a tenth of its time so. It therefore runs Go code on one thread until it
// is busy. That thread also takes all the messages that have come in one turn on a core. A system call that blocks, such as a
// sync, keeps the thread only until the runtime's monitor has looked twice. journal/runtime.md has the figures.
const (
	usageEvery = 250 * time.Millisecond
	// Above busyCores, work would often wait behind other work. More threads add to the usage, so calmCores is close to it.
	busyCores, calmCores = 0.33, 0.3
	// calmReadings is how many in a row must be calm before the threads are given up.
	calmReadings = 6
	// A vote would wait behind a block that takes longWork to execute. A process also counts as busy while those take longCores.
	longWork, longCores = 4 * time.Millisecond, 0.05
)

// usage decides from a process's CPU time whether one thread is enough.
type usage struct {
	calm int
}

func (u *usage) oneThreadAfter(cores, inLongWork float64) bool {
	switch {
	case inLongWork > longCores:
		u.calm = 0
	case cores < calmCores:
		u.calm = min(u.calm+1, calmReadings)
	case cores > busyCores || u.calm < calmReadings:
		u.calm = 0
	}
	return u.calm == calmReadings
}

// Threads keeps Go code on one thread while the process is not busy. It never exceeds GOMAXPROCS.
type Threads struct{ long atomic.Int64 }

// Executed takes the CPU time of a block. It does not block.
func (t *Threads) Executed(work time.Duration) {
	if work >= longWork {
		t.long.Add(int64(work))
	}
}

// Run also sees to the timers of new threads. It returns when the context ends.
func (t *Threads) Run(ctx context.Context) {
	widen := runtime.SetDefaultGOMAXPROCS // That follows changes to a container's limit.
	if most := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") != "" {
		widen = func() { runtime.GOMAXPROCS(most) }
	}
	defer widen()
	ticker := time.NewTicker(usageEvery)
	defer ticker.Stop()
	var recent usage
	var mended int
	for one, since, used := false, time.Now(), cpuUsed(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		mended = mendSlack(mended)
		now, total := time.Now(), cpuUsed()
		passed := float64(now.Sub(since))
		enough := recent.oneThreadAfter(float64(total-used)/passed, float64(t.long.Swap(0))/passed)
		if enough && !one {
			runtime.GOMAXPROCS(1)
		} else if one && !enough {
			widen()
		}
		one, since, used = enough, now, total
	}
}

func cpuUsed() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // A process can always read its own clock.
	return time.Duration(used.Nano())
}
