package durable

import (
	"context"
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
		lock := flock.New(filepath.Join(dir, "."+name+".lock"),
			flock.SetFlag(os.O_RDONLY|os.O_CREATE), flock.SetPermissions(publicFile))
		makePublic(lock.Path())
		if _, err := lock.TryLockContext(ctx, lockRetryGap); err != nil {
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
