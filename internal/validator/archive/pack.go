package archive

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/golang/snappy"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// A block's leaves repeat the same names and keys, and shrink to about a third under Snappy. So a record is a zero, which
// cannot begin a message, then the height, so that a reader can pass the block by, and then the block compressed. Before format
// 3 a record was the block as it is, and those are still read.
//
// Salts do not shrink, and would be nearly a third of a record. A validator that has executed a block knows their seed, so its
// record begins with a one instead, has that seed after the height, and leaves the salts out.

const (
	packedMark = 0
	seededMark = 1
	seedBytes  = 32
	// A record from storage may be false, and must not take all memory before it is checked. Snappy makes at most 64 bytes of 3.
	mostExpansion = 22
	mostLeaves    = 1 << 24
)

// packer makes records, each of which is good until the next.
type packer struct{ plain, packed []byte }

func (p *packer) pack(block *nodepb.Archived, saltSeed *[seedBytes]byte) []byte {
	mark, seed := byte(packedMark), []byte(nil)
	if salts := block.Salts; saltSeed != nil && len(salts) > 0 {
		defer func() { block.Salts = salts }()
		mark, seed, block.Salts = seededMark, saltSeed[:], nil
	}
	size := block.SizeVT()
	p.plain = slices.Grow(p.plain[:0], size)[:size]
	_, _ = block.MarshalToSizedBufferVT(p.plain) // Generated encoders do not fail.
	if room := 1 + binary.MaxVarintLen64 + seedBytes + snappy.MaxEncodedLen(len(p.plain)); cap(p.packed) < room {
		p.packed = make([]byte, room+room/4)
	}
	head := append(binary.AppendUvarint(append(p.packed[:0], mark), block.GetHeight()), seed...)
	return p.packed[:len(head)+len(snappy.Encode(p.packed[len(head):], p.plain))]
}

// unpack returns a record's block. It may return nil instead if that is below a height.
func unpack(record []byte, from uint64) (_ *nodepb.Archived, err error) {
	var seed []byte
	if len(record) > 0 && record[0] <= seededMark {
		height, size := binary.Uvarint(record[1:])
		if size <= 0 {
			return nil, errors.New("a record has no height")
		}
		if height < from {
			return nil, nil //nolint:nilnil // The caller does not want it.
		}
		rest := record[1+size:]
		if record[0] == seededMark {
			if len(rest) < seedBytes {
				return nil, errors.New("a record has no seed")
			}
			seed, rest = rest[:seedBytes], rest[seedBytes:]
		}
		if size, err := snappy.DecodedLen(rest); err != nil || size > mostExpansion*len(rest) {
			return nil, errors.New("a record has a false length")
		}
		if record, err = snappy.Decode(nil, rest); err != nil {
			return nil, err
		}
	}
	block := new(nodepb.Archived)
	if err = proto.Unmarshal(record, block); err == nil && seed != nil {
		err = addSalts(block, [seedBytes]byte(seed))
	}
	return block, err
}

func addSalts(block *nodepb.Archived, seed [seedBytes]byte) error {
	indexes := block.GetIndexes()
	if len(block.Leaves) == 0 || len(indexes) > 0 &&
		(len(indexes) != len(block.Leaves) || !slices.IsSorted(indexes) || indexes[len(indexes)-1] >= mostLeaves) {
		return errors.New("a record has false indexes")
	}
	block.Salts = make([][]byte, len(block.Leaves))
	salt := ledger.Salts(seed, int(Index(block, len(block.Leaves)-1))+1)
	for n := range block.Salts {
		block.Salts[n] = salt(int(Index(block, n)))
	}
	return nil
}
