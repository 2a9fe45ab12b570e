package store

import (
	"errors"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrInUse means that another process has the store open.
var ErrInUse = errors.New("the stored state is in use")

// ReadRecord returns the record of a store's last checkpoint without changing the store, or nil if there is none.
func ReadRecord(dir string) ([]byte, error) {
	d := newDisk(vfs.Default, dir, slog.New(slog.DiscardHandler), func(error) {})
	db, err := d.fuse.OpenPebble(dir, &pebble.Options{ReadOnly: true, Logger: d, FormatMajorVersion: pebble.FormatWALSyncChunks})
	if errors.Is(err, syscall.EAGAIN) {
		return nil, ErrInUse
	}
	if err != nil {
		return nil, err
	}
	record, err := d.record(db)
	return record, errors.Join(err, db.Close())
}
