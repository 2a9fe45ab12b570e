package process

import (
	"errors"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapShare is how much of a cgroup's memory the Go runtime aims to stay within. The state's cache lies outside it.
const heapShare = 0.6

func suitSystem() error {
	_, err := memlimit.Set(memlimit.WithRatio(heapShare))
	return errors.Join(err, schedule(Following), calmMonitor())
}

func memoryLimit() int64 {
	limit, _ := memlimit.FromCgroup() // It is zero if there is none.
	return int64(min(limit, math.MaxInt64))
}
