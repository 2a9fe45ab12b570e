package devnet

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from reaching a validator, and has even a paused one die with its parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
