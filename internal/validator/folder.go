package validator

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/validator/store"
)

// format is the version of everything in a validator's folder. It is kept in a file's name, where no damage to the
// contents of files can make a newer folder look like a broken one.
const (
	format       = 3
	formatPrefix = "format-"
)

// What a validator's folder holds.
const (
	stateDir    = "state"
	incomingDir = "state.incoming" // being imported or fetched
	discardDir  = "state.discarded"
	orderDir    = "order"
	archiveDir  = "archive"
	lockFile    = "lock"
)

type folder struct {
	dir  string
	lock io.Closer
	// restoredMs is when a backup was restored here, until the other ledgers have confirmed it. Otherwise it is zero.
	restoredMs atomic.Int64
	// firstNew is then the first height that the backup did not hold, or zero before the first start.
	firstNew uint64
}

func openFolder(dir string) (*folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		suffix, marker := strings.CutPrefix(entry.Name(), formatPrefix)
		if found, err := strconv.Atoi(suffix); marker && err == nil && found > format {
			return nil, fmt.Errorf("the data in %s is of format %d, and this binary reads up to %d: run a newer one", dir, found, format)
		}
	}
	f := &folder{dir: dir}
	if f.lock, err = vfs.Default.Lock(f.path(lockFile)); err != nil {
		return nil, fmt.Errorf("%s is in use by another validator: %w", dir, err)
	}
	err = errors.Join(
		os.WriteFile(f.path(formatPrefix+strconv.Itoa(format)), nil, 0o600),
		os.MkdirAll(f.path(orderDir), 0o700), os.MkdirAll(f.path(archiveDir), 0o700),
		f.sync(), store.SyncDir(filepath.Dir(dir)), f.readRestored(),
	)
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) close() { _ = f.lock.Close() }

func (f *folder) hasState() (bool, error) {
	_, err := os.Stat(f.path(stateDir))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

// discardState renames the state before deleting it, so that a crash cannot leave half of it in place.
func (f *folder) discardState() error {
	if err := os.RemoveAll(f.path(discardDir)); err != nil {
		return err
	}
	if err := os.Rename(f.path(stateDir), f.path(discardDir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.sync(); err != nil {
		return err
	}
	return os.RemoveAll(f.path(discardDir))
}

// adoptIncoming replaces the state.
func (f *folder) adoptIncoming() error {
	if err := f.discardState(); err != nil {
		return err
	}
	if err := os.Rename(f.path(incomingDir), f.path(stateDir)); err != nil {
		return err
	}
	return f.sync()
}

func (f *folder) sync() error { return store.SyncDir(f.dir) }
