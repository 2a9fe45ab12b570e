package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock takes a lock file for writing. The error is ErrInUse only if somebody holds it.
func Lock(path string) (io.Closer, error) {
	lock, err := vfs.Default.Lock(path)
	if _, unopened := errors.AsType[*fs.PathError](err); err != nil && !unopened {
		return nil, fmt.Errorf("%w: %w", ErrInUse, err)
	}
	return lock, err
}

// LockToRead keeps writers out as Lock does, even on a disk that is read-only or full, or in another user's folder.
func LockToRead(path string) (io.Closer, error) {
	if lock, err := Lock(path); err == nil || errors.Is(err, ErrInUse) {
		return lock, err
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) { // A writer would have made it.
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrInUse, err), file.Close())
	}
	return file, nil
}

// reading is a file system for a Pebble that only reads.
type reading struct{ vfs.FS }

func (reading) Lock(path string) (io.Closer, error) { return LockToRead(path) }
