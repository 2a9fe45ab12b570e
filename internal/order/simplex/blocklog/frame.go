package blocklog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// A frame is its file's salt, a checksum of the rest of the frame, the record's length, how much of the file had been
// synced when the frame was written, and then the record.
//
// The salt is random, and changes when a file is reused. So nothing that the file held before can pass for a frame, not
// even a payload that was made to look like one, and after damage the next frame is found by searching for the salt.
const (
	checksumAt, lengthAt, syncedAt, headBytes = 8, 12, 16, 20

	recordBytes = limits.PayloadBytes + 4096
)

type salt [checksumAt]byte

// checksum covers the salt too. Otherwise a write that was torn just after it would revive whichever frame a reused file once
// had in that place. Files with an odd salt are from before format 3, when it did not.
func (s salt) checksum(rest []byte) (sum uint32) {
	if s[len(s)-1]%2 == 0 {
		sum = crc32.Checksum(s[:], castagnoli)
	}
	return crc32.Update(sum, castagnoli, rest)
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errBadRecord = errors.New("a record fails its checksum")
)

// frame is a view of bytes that have passed their checksum.
type frame []byte

func (f frame) synced() int64 { return int64(binary.LittleEndian.Uint32(f[syncedAt:])) }

func (f frame) record() (*simplexpb.Record, error) {
	record := new(simplexpb.Record)
	if proto.Unmarshal(f[headBytes:], record) != nil {
		return nil, errBadRecord
	}
	return record, nil
}

// appendFrame appends to a buffer the frame that comes next in a file.
func appendFrame(buffer []byte, f *file, record *simplexpb.Record) ([]byte, error) {
	start, size := len(buffer), record.SizeVT()
	buffer = slices.Grow(buffer, headBytes+size)[:start+headBytes+size]
	made := buffer[start:]
	if _, err := record.MarshalToSizedBufferVT(made[headBytes:]); err != nil {
		return nil, err
	}
	copy(made, f.salt[:])
	binary.LittleEndian.PutUint32(made[lengthAt:], uint32(size))
	binary.LittleEndian.PutUint32(made[syncedAt:], uint32(f.synced))
	binary.LittleEndian.PutUint32(made[checksumAt:], f.salt.checksum(made[lengthAt:]))
	return buffer, nil
}

// frameBytes returns the size that a head claims for its frame, or 0 if it is no head of this file.
func frameBytes(data []byte, s salt) int {
	if len(data) < headBytes || salt(data) != s || binary.LittleEndian.Uint32(data[lengthAt:]) > recordBytes {
		return 0
	}
	return headBytes + int(binary.LittleEndian.Uint32(data[lengthAt:]))
}

// parseFrame returns the whole frame that some bytes begin with, or nil.
func parseFrame(data []byte, s salt) frame {
	size := frameBytes(data, s)
	if size == 0 || size > len(data) ||
		binary.LittleEndian.Uint32(data[checksumAt:]) != s.checksum(data[lengthAt:size]) {
		return nil
	}
	return data[:size]
}

// read returns the record at an offset.
func (l *Log) read(f *file, offset int64) (*simplexpb.Record, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	if f.isUnsalted() {
		record, _, err := l.readUnsalted(f, offset)
		return record, err
	}
	head, err := l.readBytes(f, offset, headBytes)
	if err != nil {
		return nil, err
	}
	data, err := l.readBytes(f, offset, frameBytes(head, f.salt))
	if err != nil {
		return nil, err
	}
	if whole := parseFrame(data, f.salt); whole != nil {
		return whole.record()
	}
	return nil, errBadRecord
}

// readBytes returns bytes that are good until the log's next read or write.
func (l *Log) readBytes(f *file, offset int64, count int) (_ []byte, err error) {
	l.buffer = slices.Grow(l.buffer[:0], count)[:count]
	if count > 0 {
		_, err = f.ReadAt(l.buffer, offset)
	}
	return l.buffer, err
}
