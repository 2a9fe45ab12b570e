package validator

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTime returns how long a function had a core, leaving out the time for which it waited for one.
func cpuTime(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var began, ended unix.Timespec
	// The calling thread's own clock can always be read.
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &began)
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ended)
	return time.Duration(ended.Nano() - began.Nano())
}
