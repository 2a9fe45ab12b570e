// Package unsynced is a file system for copies that are thrown away, or that their caller syncs all at once.
package unsynced

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/durable"
)

const syncsTogether = 16

// SyncAll makes a folder and the files in it durable.
func SyncAll(dir string) error {
	files, err := os.ReadDir(dir)
	var syncs errgroup.Group
	syncs.SetLimit(syncsTogether)
	for _, entry := range files {
		syncs.Go(func() error {
			file, err := os.Open(filepath.Join(dir, entry.Name()))
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
	}
	return errors.Join(err, syncs.Wait(), durable.SyncDir(dir))
}

// FS ignores the syncs of the files that it creates or opens, and of folders.
type FS struct{ vfs.FS }

// Create implements vfs.FS.
func (u FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return ignoreSyncs(u.FS.Create(name, category))
}

// Open implements vfs.FS.
func (u FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return ignoreSyncs(u.FS.Open(name, options...))
}

// OpenDir implements vfs.FS.
func (u FS) OpenDir(name string) (vfs.File, error) { return ignoreSyncs(u.FS.OpenDir(name)) }

func ignoreSyncs(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }
