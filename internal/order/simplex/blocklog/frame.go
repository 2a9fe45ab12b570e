package blocklog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// A frame is a record's length, its checksum, a checksum of those two, and then the record. The head has a checksum of
// its own so that a damaged record can be stepped over.
const (
	headBytes   = 12
	recordBytes = limits.PayloadBytes + 4096
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errBadHead   = errors.New("a record's head fails its checksum")
	errBadRecord = errors.New("a record fails its checksum")
)

func appendFrame(buffer []byte, record *simplexpb.Record) ([]byte, error) {
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, make([]byte, headBytes)...), record)
	if err != nil {
		return nil, err
	}
	head, body := buffer[start:start+headBytes], buffer[start+headBytes:]
	binary.LittleEndian.PutUint32(head, uint32(len(body)))
	binary.LittleEndian.PutUint32(head[4:], crc32.Checksum(body, castagnoli))
	binary.LittleEndian.PutUint32(head[8:], crc32.Checksum(head[:8], castagnoli))
	return buffer, nil
}

// frameReader reads frames through one buffer.
type frameReader struct {
	buffer []byte
}

// read returns the record at an offset and where the next one starts, which it also knows after errBadRecord. A frame
// that runs past the end of the file gives io.EOF.
func (r *frameReader) read(file io.ReaderAt, offset int64) (record *simplexpb.Record, next int64, err error) {
	var head [headBytes]byte
	if _, err := file.ReadAt(head[:], offset); err != nil {
		return nil, 0, err
	}
	if head == [headBytes]byte{} {
		return nil, 0, io.EOF // A file can grow before its data reaches the disk.
	}
	size := int(binary.LittleEndian.Uint32(head[:]))
	if binary.LittleEndian.Uint32(head[8:]) != crc32.Checksum(head[:8], castagnoli) || size > recordBytes {
		return nil, 0, errBadHead
	}
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if _, err := file.ReadAt(r.buffer, offset+headBytes); err != nil {
		return nil, 0, err
	}
	record, next = new(simplexpb.Record), offset+headBytes+int64(size)
	if binary.LittleEndian.Uint32(head[4:]) != crc32.Checksum(r.buffer, castagnoli) || proto.Unmarshal(r.buffer, record) != nil {
		return nil, next, errBadRecord
	}
	return record, next, nil
}
