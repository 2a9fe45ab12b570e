package archive

import (
	"encoding/binary"
	"errors"

	"github.com/golang/snappy"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
)

// A block's leaves repeat the same names and keys, and shrink to about a third under Snappy. So a record is a zero, which
// cannot begin a message, then the height, so that a reader can pass the block by, and then the block compressed. Before format
// 3 a record was the block as it is, and those are still read.

const packedMark = 0

// packer makes records, each of which is good until the next.
type packer struct{ plain, packed []byte }

func (p *packer) pack(block *nodepb.Archived) []byte {
	p.plain, _ = proto.MarshalOptions{}.MarshalAppend(p.plain[:0], block) // It has no strings, which alone can make this fail.
	if room := 1 + binary.MaxVarintLen64 + snappy.MaxEncodedLen(len(p.plain)); cap(p.packed) < room {
		p.packed = make([]byte, room+room/4)
	}
	head := binary.AppendUvarint(append(p.packed[:0], packedMark), block.GetHeight())
	return p.packed[:len(head)+len(snappy.Encode(p.packed[len(head):], p.plain))]
}

// unpack returns a record's block. It may return nil instead if that is below a height.
func unpack(record []byte, from uint64) (_ *nodepb.Archived, err error) {
	if len(record) > 0 && record[0] == packedMark {
		height, size := binary.Uvarint(record[1:])
		if size <= 0 {
			return nil, errors.New("a record has no height")
		}
		if height < from {
			return nil, nil //nolint:nilnil // The caller does not want it.
		}
		if record, err = snappy.Decode(nil, record[1+size:]); err != nil {
			return nil, err
		}
	}
	block := new(nodepb.Archived)
	return block, proto.Unmarshal(record, block)
}
