package blocklog

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CopyTail copies into a folder the files of a closed log that have its pledge, or name a height from one on.
func (l *Log) CopyTail(from uint64, dir string) error {
	if l.err != nil {
		return l.err
	}
	for _, f := range l.files {
		if f.top < from && f != l.pledged {
			continue
		}
		if err := l.copyFile(f, l.FS.PathJoin(dir, f.name())); err != nil {
			return err
		}
	}
	return l.syncFolder(dir)
}

func (l *Log) copyFile(f *file, path string) error {
	source, err := l.FS.Open(l.path(f))
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := l.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, source, f.end)
	return errors.Join(err, target.Sync(), target.Close())
}
