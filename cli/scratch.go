package cli

import (
	"errors"
	"io/fs"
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
			if release, taken, _ := lockScratch(filepath.Join(parent, entry.Name())); taken {
				release()
			}
		}
	}
	for { // Until the new folder is locked, another command may take it for one that was left.
		if dir, err = os.MkdirTemp(parent, scratchPattern); err != nil {
			return "", nil, err
		}
		release, taken, lockErr := lockScratch(dir)
		_, err := os.Stat(dir)
		// On a file system without locks, no other command takes it either.
		if (taken || lockErr != nil) && !errors.Is(err, fs.ErrNotExist) {
			return dir, release, nil
		}
		release()
	}
}

func lockScratch(dir string) (release func(), taken bool, err error) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	taken, err = lock.TryLock()
	return func() { _ = errors.Join(os.RemoveAll(dir), lock.Close()) }, taken, err
}
