package devnet

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from reaching a validator. If the parent dies, a paused validator is
// then an orphaned process group, which the system wakes and hangs up on.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// shareMachine has nothing to set here.
func shareMachine() error { return nil }
