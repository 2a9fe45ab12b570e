package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"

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

func (d *disk) recordPath(link uint64) string {
	return d.files.PathJoin(d.dir, recordFileKey+strconv.FormatUint(link, 10))
}

// addRecord follows addLink.
func (d *disk) addRecord(to writer, record [][]byte) error {
	if SizeOf(record) < recordFileBytes {
		return errors.Join(to.Set([]byte(recordKey), slices.Concat(record...), nil), to.Delete([]byte(recordFileKey), nil))
	}
	if err := d.dropRecordFiles(); err != nil { // Snapshots may have been closed since the last commit.
		return err
	}
	d.records.written = append(d.records.written, d.links)
	file, err := d.files.Create(d.recordPath(d.links), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	description := describeRecord(d.links, record...) // A vfs.File may change what it is given to write.
	buffered := bufio.NewWriterSize(file, recordFileBytes)
	for _, part := range record {
		_, _ = buffered.Write(part) // Flush returns any error.
	}
	if err = errors.Join(buffered.Flush(), file.Sync(), file.Close(), syncFolder(d.files, d.dir)); err != nil {
		return errors.Join(err, d.files.RemoveAll(d.recordPath(d.links))) // It may have taken the last of the disk.
	}
	return errors.Join(to.Delete([]byte(recordKey), nil), to.Set([]byte(recordFileKey), description, nil))
}

// SizeOf returns the size of a record that is in parts.
func SizeOf(record [][]byte) (size int) {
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
	size, err := d.recordFileSize(link)
	if err == nil {
		record = make([]byte, size) // A buffer that grew would take several times as much.
		err = d.readRecordFile(link, record, 0)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(describeRecord(link, record), described) {
		err = fmt.Errorf("%w: %s is missing or has changed", ErrDamaged, d.recordPath(link))
	}
	if err != nil {
		return nil, d.fail(err)
	}
	return record, nil
}

func (d *disk) recordFileSize(link uint64) (int64, error) {
	info, err := d.files.Stat(d.recordPath(link))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d *disk) readRecordFile(link uint64, into []byte, offset int64) error {
	file, err := d.files.Open(d.recordPath(link))
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(into))), into)
	return errors.Join(err, file.Close())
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
