package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// recordFiles knows which files of records are still needed: that of the last checkpoint, and those of the open snapshots.
type recordFiles struct {
	// written are the numbers of the files that may exist, and committed is that of the last checkpoint's, or noRecordFile.
	written   []uint64
	committed uint64

	mu   sync.Mutex
	held []uint64
}

// noRecordFile is no link's number.
const noRecordFile = 0

// recordFileOf returns the number of the file that has a checkpoint's record.
func (d *disk) recordFileOf(reader pebble.Reader) (uint64, error) {
	described, err := d.read(reader, recordFileKey)
	if described == nil {
		return noRecordFile, err
	}
	return binary.BigEndian.Uint64(described), err
}

func (d *disk) listRecordFiles() error {
	names, err := d.files.List(d.dir)
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, recordFileKey); ok {
			link, _ := strconv.ParseUint(number, 10, 64)
			d.records.written = append(d.records.written, link)
		}
	}
	return err
}

// noteCommittedRecord follows the opening of the store, and each commit.
func (d *disk) noteCommittedRecord() (err error) {
	if d.records.committed, err = d.recordFileOf(d.db); err != nil {
		return err
	}
	return d.dropRecordFiles()
}

// dropStaleRecords comes before a store is opened for writing, which itself needs room. These files may be what has filled the
// disk. Whatever goes wrong here, the opening meets it too, and reports it.
func dropStaleRecords(files vfs.FS, dir string) {
	d := newDisk(files, dir, slog.New(slog.DiscardHandler), func(error) {})
	if d.listRecordFiles() != nil || len(d.records.written) == 0 {
		return
	}
	var err error
	if d.db, err = d.openToRead(); err != nil {
		return
	}
	if d.followChain() == nil {
		_ = d.noteCommittedRecord()
	}
	_ = d.db.Close()
}

// hold takes a snapshot, and keeps the file of its record until release is called.
func (d *disk) hold() (stored *pebble.Snapshot, link uint64, release func()) {
	r := &d.records
	r.mu.Lock()
	defer r.mu.Unlock()
	stored = d.db.NewSnapshot()
	link, _ = d.recordFileOf(stored) // A failure has ended the store's use.
	r.held = append(r.held, link)
	return stored, link, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		at := slices.Index(r.held, link)
		r.held = slices.Delete(r.held, at, at+1)
	}
}

// dropRecordFiles must not be called between the writing of a file and its commit.
func (d *disk) dropRecordFiles() (err error) {
	r := &d.records
	r.mu.Lock()
	held := slices.Clone(r.held)
	r.mu.Unlock()
	r.written = slices.DeleteFunc(r.written, func(link uint64) bool {
		if link == r.committed || slices.Contains(held, link) {
			return false
		}
		err = errors.Join(err, d.files.RemoveAll(d.recordPath(link)))
		return true
	})
	return err
}
