// Package durable writes files and folders that survive a power cut. A synced file can still vanish if the folder that
// names it was not synced too.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// syncFile is replaced by the tests, which cannot cut the power.
var syncFile = (*os.File).Sync

// SyncDir makes the names in a folder durable. Windows has no call for that.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(dir), dir.Close())
}

// WriteNew writes a file that does not exist yet. If it fails, it leaves no part of the file behind.
func WriteNew(path string, data []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, syncFile(file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncDir(filepath.Dir(path))
}

// Target returns the file that a path leads to through symbolic links, or the path itself if there is none.
func Target(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// Replace writes a file all at once, whether it exists or not. It keeps its mode and its group, and a link to it stays one.
func Replace(path string, data []byte, mode fs.FileMode) error {
	return replaceTarget(path, data, mode, true)
}

func replaceTarget(path string, data []byte, mode fs.FileMode, masked bool) error {
	path = Target(path)
	if err := replace(path, data, mode, masked); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// MkdirAll makes a folder and those above it that are missing, for their owner alone.
func MkdirAll(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}
