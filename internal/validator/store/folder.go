package store

import (
	"errors"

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

func syncFolder(files vfs.FS, path string) error {
	folder, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// SyncDir makes the names in a folder durable.
func SyncDir(path string) error { return durable.SyncDir(path) }
