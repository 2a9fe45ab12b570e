package cli

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const scratchPattern = ".calltree-scratch-*"

// takeScratch makes an empty private folder for a copy of a validator's data, and locks it until it is released. It first removes
// any beside it that a killed command has left.
func takeScratch(parent string) (dir string, release func(), err error) {
	entries, _ := os.ReadDir(parent) // If it cannot be read, it may still be written.
	for _, entry := range entries {
		if ours, _ := filepath.Match(scratchPattern, entry.Name()); ours && entry.IsDir() {
			if release, taken := lockScratch(filepath.Join(parent, entry.Name())); taken {
				release()
			}
		}
	}
	if dir, err = os.MkdirTemp(parent, scratchPattern); err != nil {
		return "", nil, err
	}
	release, _ = lockScratch(dir) // On a file system without locks, no other command takes it either.
	return dir, release, nil
}

func lockScratch(dir string) (release func(), taken bool) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	taken, _ = lock.TryLock()
	return func() { _ = errors.Join(os.RemoveAll(dir), lock.Close()) }, taken
}
