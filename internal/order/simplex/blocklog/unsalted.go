package blocklog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// The first release never reused a file, so its files have no salt. They are read until they are pruned. Their frames
// are a record's length, its checksum, a checksum of those two, and then the record.
const unsaltedHeadBytes = 12

var errBadHead = errors.New("a record's head fails its checksum")

func (f *file) isUnsalted() bool { return f.salt == salt{} }

// readUnsalted returns the record at an offset and where the next one starts, which it also knows after errBadRecord. A
// frame that runs past the end of the file gives io.EOF.
func (l *Log) readUnsalted(f *file, offset int64) (record *simplexpb.Record, next int64, err error) {
	head, err := l.readBytes(f, offset, unsaltedHeadBytes)
	if err != nil {
		return nil, 0, err
	}
	if [unsaltedHeadBytes]byte(head) == [unsaltedHeadBytes]byte{} {
		return nil, 0, io.EOF // A file can grow before its data reaches the disk.
	}
	size, checksum := binary.LittleEndian.Uint32(head), binary.LittleEndian.Uint32(head[4:])
	if binary.LittleEndian.Uint32(head[8:]) != crc32.Checksum(head[:8], castagnoli) || size > recordBytes {
		return nil, 0, errBadHead
	}
	body, err := l.readBytes(f, offset+unsaltedHeadBytes, int(size))
	if err != nil {
		return nil, 0, err
	}
	record, next = new(simplexpb.Record), offset+unsaltedHeadBytes+int64(size)
	if checksum != crc32.Checksum(body, castagnoli) || proto.Unmarshal(body, record) != nil {
		return nil, next, errBadRecord
	}
	return record, next, nil
}

// replayUnsalted takes in every record of a file that is whole. A bad record at the end is a torn write.
func (l *Log) replayUnsalted(f *file) error {
	bad := 0
	for offset := int64(0); ; {
		record, next, err := l.readUnsalted(f, offset)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errBadHead):
			l.damaged += bad + 1
			return nil
		case errors.Is(err, errBadRecord):
			bad++
		case err != nil:
			return err
		default:
			l.damaged, bad = l.damaged+bad, 0
			if err := l.restore(record, f, offset); err != nil {
				return err
			}
		}
		offset = next
	}
}
