package validator

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/store"
)

// formatPrefix begins the name of a file that says which format a binary must know to open the folder. In a name, no damage
// to the contents of files can make a newer folder look like a broken one.
const formatPrefix = "format-"

// What a validator's folder holds.
const (
	stateDir   = "state"
	orderDir   = "order"
	archiveDir = "archive"
	lockFile   = "lock"
)

// parts may each be a link or a mount point, and so on a disk of its own. None is therefore ever renamed or removed, and
// new contents for one are staged inside it. The state comes last, since it is what makes a folder count as not empty.
var parts = []string{archiveDir, orderDir, stateDir}

const (
	// stagingDir holds a part's next contents until they are whole.
	stagingDir = "staging"
	// voidFile says that the rest of a part is being deleted or replaced, and is of no use.
	voidFile = "void"
)

var errInUse = errors.New("in use by another validator")

type folder struct {
	dir  string
	lock io.Closer
	// format is that of the data, or zero if there is none.
	format int
}

// lockFolder takes a folder, and leaves it so that the binary that wrote it can still open it.
func lockFolder(dir string) (*folder, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	return takeFolder(dir, store.Lock)
}

// lockToRead takes a folder that need not be writable, and that is not half replaced.
func lockToRead(dir string) (*folder, error) {
	f, err := takeFolder(dir, store.LockToRead)
	if err != nil {
		return nil, err
	}
	if err := f.refuseSwap(clearingNote, fillingNote); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func takeFolder(dir string, lock func(path string) (io.Closer, error)) (*folder, error) {
	f, err := readFolder(dir)
	if err != nil {
		return nil, err
	}
	if f.lock, err = lock(f.path(lockFile)); errors.Is(err, store.ErrInUse) {
		return nil, fmt.Errorf("%s is %w", dir, errInUse)
	} else if err != nil {
		return nil, err
	}
	return f, nil
}

// readFolder finds a folder's format, and refuses a newer one than this binary's.
func readFolder(dir string) (*folder, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	f := &folder{dir: dir}
	for _, entry := range entries {
		suffix, marker := strings.CutPrefix(entry.Name(), formatPrefix)
		if found, err := strconv.Atoi(suffix); marker && err == nil {
			f.format = max(f.format, found)
		}
	}
	if f.format > limits.Format {
		return nil, fmt.Errorf("the data in %s is of format %d, and this binary reads up to %d: run a newer one",
			dir, f.format, limits.Format)
	}
	return f, nil
}

// openFolder takes a folder for writing. The release before this one can open it until the ledger switches.
func openFolder(dir string) (*folder, error) {
	f, err := lockFolder(dir)
	if err != nil {
		return nil, err
	}
	if err := f.refuseSwap(clearingNote, fillingNote, filledNote); err != nil {
		f.close()
		return nil, err
	}
	// Earlier releases staged a state under these names.
	err = errors.Join(os.RemoveAll(f.path("state.incoming")), os.RemoveAll(f.path("state.discarded")))
	if err = errors.Join(err, f.prepare(limits.SharedFormat)); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// prepare makes the parts, and says which format they are about to hold.
func (f *folder) prepare(format int) error {
	err := errors.Join(f.markFormat(format), f.makeParts(), os.RemoveAll(f.path(scratchDir)))
	for _, part := range parts {
		err = errors.Join(err, os.RemoveAll(f.path(part, stagingDir)))
	}
	return err
}

func (f *folder) makeParts() (err error) {
	for _, part := range parts {
		err = errors.Join(err, os.MkdirAll(f.path(part), 0o700))
	}
	return errors.Join(err, f.sync(), store.SyncDir(filepath.Dir(f.dir)))
}

func (f *folder) markFormat(format int) error {
	return errors.Join(os.WriteFile(f.path(formatPrefix+strconv.Itoa(format)), nil, 0o600), f.sync())
}

// noteFormat keeps older binaries out of the folder of a ledger that has left their format.
func (f *folder) noteFormat(format uint32) error {
	if int(format) <= max(f.format, limits.SharedFormat) {
		return nil
	}
	err := f.markFormat(int(format))
	if err == nil {
		f.format = int(format)
	}
	return err
}

func (f *folder) path(names ...string) string { return filepath.Join(f.dir, filepath.Join(names...)) }

func (f *folder) close() { _ = f.lock.Close() }

func (f *folder) hasState() (bool, error) { return f.holds(stateDir) }

// holds reports whether a part has contents that are of use.
func (f *folder) holds(part string) (bool, error) {
	names, err := store.Contents(f.path(part), stagingDir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return len(names) > 0 && !slices.Contains(names, voidFile), err
}

// stage returns an empty folder for a part's next contents.
func (f *folder) stage(part string) (string, error) {
	dir := f.path(part, stagingDir)
	return dir, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)) // Pebble would let anyone read it.
}

func (f *folder) unstage(part string) error { return os.RemoveAll(f.path(part, stagingDir)) }

// void deletes a part's contents, in such a way that a crash cannot leave half of them in use.
func (f *folder) void(part string) error {
	if err := f.markVoid(part); err != nil {
		return err
	}
	return store.Empty(f.path(part), stagingDir, voidFile)
}

func (f *folder) markVoid(part string) error {
	return errors.Join(os.WriteFile(f.path(part, voidFile), nil, 0o600), store.SyncDir(f.path(part)))
}

// adopt replaces a part's contents with those that were staged.
func (f *folder) adopt(part string) error {
	staged := f.path(part, stagingDir)
	_, err := os.Stat(staged)
	if err == nil {
		err = f.void(part)
	}
	if err == nil {
		err = moveContents(staged, f.path(part))
	}
	if err == nil {
		err = errors.Join(os.Remove(staged), store.SyncDir(f.path(part)))
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(f.path(part, voidFile)), store.SyncDir(f.path(part)))
}

// moveContents moves what a folder holds into another, which it makes if need be.
func moveContents(from, to string) error {
	names, err := store.Contents(from)
	if err == nil {
		err = os.MkdirAll(to, 0o700)
	}
	for _, name := range names {
		if err == nil {
			err = os.Rename(filepath.Join(from, name), filepath.Join(to, name))
		}
	}
	return err
}

func (f *folder) sync() error { return store.SyncDir(f.dir) }
