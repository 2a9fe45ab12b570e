package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/durable"
)

// FolderBytes adds up the files under a path, passing over any that it cannot see.
func FolderBytes(files vfs.FS, path string) (total int64) {
	if info, err := files.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		total += FolderBytes(files, files.PathJoin(path, name))
	}
	return total
}

// LostAndFound is in the top folder of many file systems, and belongs to root.
const LostAndFound = "lost+found"

// Replaced holds what a recovery has moved out of the way.
const Replaced = "replaced"

// Contents lists a folder that may be a mount point, but for some names.
func Contents(dir string, except ...string) ([]string, error) {
	names, err := vfs.Default.List(dir)
	except = slices.Concat(except, []string{LostAndFound, Replaced})
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(except, name) }), err
}

// Empty deletes the Contents of a folder. The folder stays, since it may be a link or a mount point.
func Empty(dir string, except ...string) error {
	names, err := Contents(dir, except...)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return err
}

func syncFolder(files vfs.FS, path string) error {
	folder, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// SyncDir makes the names in a folder durable.
func SyncDir(path string) error { return durable.SyncDir(path) }
