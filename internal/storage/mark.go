package storage

import (
	"context"
	"errors"
	"io/fs"
	"os"
)

// markName is hidden, so no list shows it, and it stays when the folder's other entries are deleted.
const markName = ".calltree-backups"

// Mark notes in a folder that it is meant for backups. A bucket needs no mark.
func (s *Storage) Mark(ctx context.Context) error {
	if IsAddress(s.config.Location) {
		return nil
	}
	if err := refuseBareMountPoint(s.config.Location); err != nil {
		return err
	}
	return s.put(ctx, &key{}, markName, []byte("This folder holds the backups of calltree validators.\n"))
}

// IsMarked is true of every bucket, since only a folder can be a mount point that has been left without its disk.
func (s *Storage) IsMarked(ctx context.Context) (marked bool, err error) {
	f, isFolder := s.place.(*folder)
	if !isFolder {
		return true, nil
	}
	err = watched(ctx, s.silence, func(ctx context.Context) (err error) {
		marked, err = inFolder(ctx, f, func() (bool, error) {
			_, err := os.Stat(f.path(markName))
			return !errors.Is(err, fs.ErrNotExist), unlessMissing(err)
		})
		return err
	})
	return marked, s.explain("finding", markName, unreachable(err))
}
