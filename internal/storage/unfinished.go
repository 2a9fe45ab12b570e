package storage

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"harbourline.example/calltree/internal/durable"
)

// unfinishedPattern matches the name that an object has in a folder while it is being written: a dot, its own, and a number.
const unfinishedPattern = ".*[0-9]"

// writeWhole makes a file in its own folder, and not in $TMPDIR, where a kill would leave the ledger's business for good.
func writeWhole(path string, data []byte) error {
	path = durable.Target(path)
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// Sweep deletes what killed writes have left below a path before some time. A bucket keeps nothing of those.
func (s *Storage) Sweep(ctx context.Context, dir string, before time.Time) error {
	f, isFolder := s.place.(*folder)
	if !isFolder {
		return nil
	}
	return s.explain("tidying", dir, unreachable(watched(ctx, s.silence, func(ctx context.Context) error {
		_, err := inFolder(ctx, f, func() (done struct{}, err error) { return done, f.sweep(ctx, dir, before) })
		return err
	})))
}

func (f *folder) sweep(ctx context.Context, dir string, before time.Time) error {
	return fs.WalkDir(os.DirFS(f.root), dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil { // Whoever cannot read a folder, such as lost+found, has written nothing there.
			return fs.SkipDir
		}
		noteProgress(ctx)
		if unfinished, _ := filepath.Match(unfinishedPattern, entry.Name()); unfinished && !entry.IsDir() {
			if info, err := entry.Info(); err == nil && info.ModTime().Before(before) {
				return unlessMissing(os.Remove(f.path(name)))
			}
		}
		return context.Cause(ctx)
	})
}
