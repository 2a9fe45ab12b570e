package devnet

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes keeps the terminal's Ctrl-C from reaching a validator, and has even a paused one die with its parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// timerSlack lets the Go runtime's monitor, which sleeps for 20 µs at a time in every process, wake far less often.
const timerSlack = 300 * time.Microsecond

// shareMachine suits the calling thread, and so its children, to a machine with more validators than cores. As batch
// tasks they do not preempt each other at every message.
func shareMachine() error {
	running, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: running.Nice}, 0),
		unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0),
	)
}
