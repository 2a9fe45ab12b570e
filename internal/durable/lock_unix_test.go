//go:build unix

package durable_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"harbourline.example/calltree/internal/durable"
)

func TestALockThatWasWaitedForIsOpenToOtherUsers(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	synctest.Test(t, func(t *testing.T) {
		dir, waited := t.TempDir(), make(chan error)
		file := filepath.Join(dir, "file")
		isPublic := func() error {
			info, err := os.Stat(filepath.Join(dir, ".file.lock"))
			if err == nil && info.Mode().Perm() != 0o644 {
				return fmt.Errorf("the lock has the mode %v", info.Mode().Perm())
			}
			return err
		}
		if err := durable.WhileLocked(t.Context(), file, func() error {
			go func() { waited <- durable.WhileLocked(t.Context(), file, isPublic) }()
			synctest.Wait()
			return nil
		}); err != nil {
			t.Error(err)
		}
		if err := <-waited; err != nil {
			t.Error(err)
		}
	})
}
