package storage

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/minio/minio-go/v7"

	"harbourline.example/calltree/internal/durable"
)

// Erase deletes all that is below a path, with the old versions that a bucket keeps. With ErrVersionsHidden it has deleted the
// present ones.
func (s *Storage) Erase(ctx context.Context, dir string) error {
	if !fs.ValidPath(dir) || dir == "." {
		return s.explain("erasing", dir, fs.ErrInvalid)
	}
	if b, isBucket := s.place.(*bucket); isBucket {
		return s.eraseVersions(ctx, b, dir)
	}
	f, _ := s.place.(*folder)
	return s.explain("erasing", dir, unreachable(watched(ctx, s.silence, func(ctx context.Context) error {
		_, err := inFolder(ctx, f, func() (done struct{}, err error) {
			if err := os.RemoveAll(f.path(dir)); err != nil {
				return done, err
			}
			return done, unlessMissing(durable.SyncDir(filepath.Dir(f.path(dir))))
		})
		return err
	})))
}

// eraseVersions takes several rounds, since a present object that is deleted becomes an old version.
func (s *Storage) eraseVersions(ctx context.Context, b *bucket, dir string) error {
	for before := []Copy(nil); ; {
		copies, listErr := s.FirstCopies(ctx, dir)
		switch {
		case len(copies) == 0 || listErr != nil && !errors.Is(listErr, ErrVersionsHidden):
			return listErr
		case slices.Equal(copies, before):
			return s.explain("erasing", dir, errors.New("the bucket still has what it was told to delete"))
		}
		for _, c := range copies {
			if err := watched(ctx, s.silence, func(ctx context.Context) error {
				return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, c.Name), minio.RemoveObjectOptions{VersionID: c.Version})
			}); err != nil {
				return s.explain("erasing", c.Name, unreachable(err))
			}
		}
		before = copies
	}
}
