package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A checkpoint's record holds all that was in flight, and is out of date within seconds. Pebble would compress a large one and
// compact it several times, at a cost that rises just when the ledger is behind. So that has a file of its own, which is
// named for the checkpoint's link and synced before it. Exactly one of these two keys is set.
const (
	recordKey = "record"
	// recordFileKey has the number of the file, and its checksum.
	recordFileKey = "record-"

	recordFileBytes = 128 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// recordFiles removes the files that no snapshot can refer to.
type recordFiles struct {
	mu sync.Mutex
	// written are the numbers of the files that may exist.
	written []uint64
	// committed is the link of the last checkpoint, and held has what that was as each open snapshot was taken.
	committed uint64
	held      []uint64
}

func (d *disk) recordPath(link uint64) string {
	return d.files.PathJoin(d.dir, recordFileKey+strconv.FormatUint(link, 10))
}

func (d *disk) findRecordFiles() error {
	names, err := d.files.List(d.dir)
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, recordFileKey); ok {
			link, _ := strconv.ParseUint(number, 10, 64)
			d.records.written = append(d.records.written, link)
		}
	}
	d.records.committed = d.links
	return err
}

// addRecord follows addLink.
func (d *disk) addRecord(to writer, record [][]byte) error {
	if sizeOf(record) < recordFileBytes {
		return errors.Join(to.Set([]byte(recordKey), slices.Concat(record...), nil), to.Delete([]byte(recordFileKey), nil))
	}
	d.records.written = append(d.records.written, d.links)
	file, err := d.files.Create(d.recordPath(d.links), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	description := describeRecord(d.links, record...) // A vfs.File may change what it is given to write.
	for _, part := range record {
		_, failure := file.Write(part)
		err = errors.Join(err, failure)
	}
	if err = errors.Join(err, file.Sync(), file.Close(), syncFolder(d.files, d.dir)); err != nil {
		return err
	}
	return errors.Join(to.Delete([]byte(recordKey), nil), to.Set([]byte(recordFileKey), description, nil))
}

func sizeOf(record [][]byte) (size int) {
	for _, part := range record {
		size += len(part)
	}
	return size
}

func describeRecord(link uint64, record ...[]byte) []byte {
	var checksum uint32
	for _, part := range record {
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, link), checksum)
}

func (d *disk) record(reader pebble.Reader) ([]byte, error) {
	described, err := d.read(reader, recordFileKey)
	if described == nil && err == nil {
		return d.read(reader, recordKey)
	} else if err != nil {
		return nil, err
	}
	link := binary.BigEndian.Uint64(described)
	var record []byte
	file, err := d.files.Open(d.recordPath(link))
	if err == nil {
		record, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(describeRecord(link, record), described) {
		err = fmt.Errorf("%w: %s is missing or has changed", ErrDamaged, d.recordPath(link))
	}
	if err != nil {
		return nil, d.fail(err)
	}
	return record, nil
}

func (d *disk) read(reader pebble.Reader, key string) ([]byte, error) {
	value, closer, err := reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, d.fail(err)
	}
	return cloneValue(value), closer.Close()
}

// hold takes a snapshot, and keeps its record until release is called.
func (d *disk) hold() (stored *pebble.Snapshot, release func()) {
	r := &d.records
	r.mu.Lock()
	defer r.mu.Unlock()
	link := r.committed
	r.held = append(r.held, link)
	return d.db.NewSnapshot(), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		at := slices.Index(r.held, link)
		r.held = slices.Delete(r.held, at, at+1)
	}
}

// dropRecordFiles follows a commit. A snapshot that was taken during one may be of that one, and not of the one it holds.
func (d *disk) dropRecordFiles() (err error) {
	r := &d.records
	r.mu.Lock()
	r.committed = d.links
	held := slices.Clone(r.held)
	r.mu.Unlock()
	r.written = slices.DeleteFunc(r.written, func(link uint64) bool {
		if link == d.links || slices.Contains(held, link) || slices.Contains(held, link-1) {
			return false
		}
		err = errors.Join(err, d.files.RemoveAll(d.recordPath(link)))
		return true
	})
	return err
}
