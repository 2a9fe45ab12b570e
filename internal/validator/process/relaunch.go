package process

import (
	"os"
	"syscall"
)

// Relaunch starts the program afresh in this process, which leaves nothing of its memory. It returns only if that fails.
func Relaunch() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	ignoreSlack()
	return syscall.Exec(program, os.Args, os.Environ())
}
