package durable

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockPatience = 30 * time.Second
	lockRetryGap = 10 * time.Millisecond
)

// WhileLocked runs a change to a file that other processes may be changing too. The lock is a hidden file beside it, since the
// file itself is replaced, and a scheduler may hold a lock on it or on its folder for as long as this process runs.
func WhileLocked(ctx context.Context, path string, change func() error) error {
	ctx, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	dir, name := filepath.Split(Target(path))
	for {
		// It is opened only for reading, so that users who share the folder can take each other's.
		hidden, flag := filepath.Join(dir, "."+name+".lock"), os.O_RDONLY
		if !makePublic(hidden) {
			flag |= os.O_CREATE
		}
		lock := flock.New(hidden, flock.SetFlag(flag), flock.SetPermissions(publicFile))
		switch _, err := lock.TryLockContext(ctx, lockRetryGap); {
		case errors.Is(err, os.ErrNotExist) && flag == os.O_RDONLY && ctx.Err() == nil:
			continue // Its last holder has removed it.
		case err != nil:
			return fmt.Errorf("locking %s against other commands: %w", path, err)
		}
		held, _ := lock.Stat()
		if named, err := os.Stat(lock.Path()); err == nil && os.SameFile(held, named) {
			defer lock.Close()
			defer os.Remove(lock.Path())
			return change()
		}
		lock.Close() // Its last holder has removed it.
	}
}
