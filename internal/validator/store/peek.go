package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrInUse means that another process has the store open.
var ErrInUse = errors.New("the stored state is in use")

// ReadRecord returns the record of a store's last checkpoint without changing the store, or nil if there is none.
func ReadRecord(dir string) ([]byte, error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	d := &disk{files: vfs.Default, dir: dir, log: slog.New(slog.DiscardHandler), failed: func(error) {}}
	db, err := OpenPebble(dir, &pebble.Options{ReadOnly: true, Logger: d})
	if errors.Is(err, syscall.EAGAIN) {
		return nil, ErrInUse
	}
	if err != nil {
		return nil, err
	}
	record, err := d.record(db)
	return record, errors.Join(err, db.Close())
}
