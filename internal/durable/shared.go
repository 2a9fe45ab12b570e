package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// What one user's command keeps in a folder for all who use it must not depend on that user's umask. The folder's own access says
// who they are.

const publicFile = 0o644

// ReplacePublic is Replace for a file that anyone who may enter its folder can read.
func ReplacePublic(path string, data []byte) error {
	return replaceTarget(path, data, publicFile, false)
}

// MkdirShared makes a folder, unless it exists, with the mode of the one above, and its group and owner as far as the user may.
// It has those from the moment that it appears.
func MkdirShared(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	above, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	staged, err := os.MkdirTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(staged)
	dir, err := os.Open(staged)
	if err != nil {
		return err
	}
	ownLike(dir, above)
	_ = dir.Chmod(above.Mode()) // Some file systems have no modes.
	if err := errors.Join(dir.Close(), os.Rename(staged, path)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// makePublic makes an empty file that anyone can read from the moment that it appears. It does nothing if that exists, or if the
// file system has no links.
func makePublic(path string) (exists bool) {
	staged, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return false
	}
	_, _, err = staged.Chmod(publicFile), staged.Close(), os.Link(staged.Name(), path)
	_ = os.Remove(staged.Name())
	return err == nil || errors.Is(err, fs.ErrExist)
}
