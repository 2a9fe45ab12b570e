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
	return readOnly(dir, func(d *disk, db *pebble.DB, record []byte) (err error) {
		look(record, func(key string) []byte {
			value, failure := d.read(db, string(diskKey(nil, key)))
			err = errors.Join(err, failure)
			return value
		})
		return err
	})
}

// ReadThrough reads all of a store's last checkpoint against its checksums, without changing the store.
func ReadThrough(dir string) error {
	return readOnly(dir, func(d *disk, db *pebble.DB, _ []byte) error {
		state := &Snapshot{disk: d, stored: db.NewSnapshot()}
		return errors.Join(state.Walk(nil, func(_, _ []byte) bool { return true }), state.stored.Close())
	})
}

func (d *disk) openToRead() (*pebble.DB, error) {
	return d.fuse.OpenPebble(d.dir, &pebble.Options{ReadOnly: true, Logger: d, FormatMajorVersion: pebble.FormatWALSyncChunks})
}

func readOnly(dir string, read func(d *disk, db *pebble.DB, record []byte) error) error {
	d := newDisk(reading{vfs.Default}, dir, slog.New(slog.DiscardHandler), func(error) {})
	db, err := d.openToRead()
	if errors.Is(err, syscall.EAGAIN) {
		return ErrInUse
	}
	if err != nil {
		return err
	}
	record, err := d.record(db)
	if err == nil {
		err = read(d, db, record)
	}
	return errors.Join(err, db.Close())
}
