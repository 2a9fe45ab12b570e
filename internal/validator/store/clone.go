package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/durable/unsynced"
)

// copiesTogether is how many files Clone copies at once, so that their syncs do not wait for each other.
const copiesTogether = 16

// OpenQuietly opens a store for a command, which learns of a failure from the call that meets it.
func OpenQuietly(dir string, cacheBytes int64) (*Store, error) {
	return openQuietly(vfs.Default, dir, cacheBytes)
}

// OpenScratch is OpenQuietly for a store that may be thrown away. It syncs nothing.
func OpenScratch(dir string, cacheBytes int64) (*Store, error) {
	return openQuietly(scratch, dir, cacheBytes)
}

var scratch = unsynced.FS{FS: vfs.Default}

func openQuietly(files vfs.FS, dir string, cacheBytes int64) (*Store, error) {
	return Open(Options{Dir: dir, CacheBytes: cacheBytes, FS: files, Log: slog.New(slog.DiscardHandler), Failed: func(error) {}})
}

// Clone durably copies the files of a closed store, log or archive into an empty folder. Pebble's tables never change, so they
// are shared if both folders are on one disk.
func Clone(to, from string) error { return clone(vfs.Default, to, from) }

// CloneScratch is Clone for a copy that may be thrown away. It syncs nothing.
func CloneScratch(to, from string) error { return clone(scratch, to, from) }

func clone(files vfs.FS, to, from string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	var copies errgroup.Group
	copies.SetLimit(copiesTogether)
	for _, entry := range entries {
		target, source := filepath.Join(to, entry.Name()), filepath.Join(from, entry.Name())
		switch {
		case entry.IsDir():
		case filepath.Ext(source) == ".sst":
			copies.Go(func() error { return share(files, target, source) })
		default:
			copies.Go(func() error { return vfs.Copy(files, source, target) })
		}
	}
	return errors.Join(copies.Wait(), syncFolder(files, to))
}

// Share gives a file that will not change a second name, or copies it if that is on another disk or is not allowed.
// It syncs the contents, since whoever wrote them may not have.
func Share(to, from string) error { return share(vfs.Default, to, from) }

func share(files vfs.FS, to, from string) error {
	err := vfs.LinkOrCopy(files, from, to)
	if errors.Is(err, fs.ErrPermission) { // Linux refuses a link to a file that the user may only read, and Pebble then gives up.
		err = vfs.Copy(files, from, to)
	}
	if err != nil {
		return err
	}
	file, err := files.Open(to)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
