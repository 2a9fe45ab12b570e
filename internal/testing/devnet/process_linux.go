package devnet

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes keeps the terminal's Ctrl-C from reaching a validator, and has even a paused one die with its parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// timerSlack lets the Go runtime's monitor, which sleeps for 20 µs at a time in every process, wake far less often.
const timerSlack = time.Millisecond

// shareMachine gives the calling thread, and so its children, the timer slack. A process cannot give that to threads that
// it already has.
func shareMachine() error {
	return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
}
