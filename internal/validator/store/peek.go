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
func ReadRecord(dir string) (record []byte, err error) {
	err = Peek(dir, func(found []byte, _ func(string) []byte) { record = found })
	return record, err
}

// Peek is ReadRecord for a function that also reads keys, as Store.Get does. If Peek fails, what it read may have been wrong.
func Peek(dir string, look func(record []byte, get func(key string) []byte)) error {
	d := newDisk(reading{vfs.Default}, dir, slog.New(slog.DiscardHandler), func(error) {})
	db, err := d.fuse.OpenPebble(dir, &pebble.Options{ReadOnly: true, Logger: d, FormatMajorVersion: pebble.FormatWALSyncChunks})
	if errors.Is(err, syscall.EAGAIN) {
		return ErrInUse
	}
	if err != nil {
		return err
	}
	record, err := d.record(db)
	if err == nil {
		look(record, func(key string) []byte {
			value, failure := d.read(db, string(diskKey(nil, key)))
			err = errors.Join(err, failure)
			return value
		})
	}
	return errors.Join(err, db.Close())
}
