package request

import (
	"bytes"

	"harbourline.example/calltree/wire"
)

const markBytes = 8

// EndOfBlock is an index past every leaf of a block. A cursor there has the same place as the start of the next block, and can
// have a mark before that block is made. Released TypeScript SDKs read no more than nine digits.
const EndOfBlock = 999_999_999

// Mark ties a cursor in a block to one history. It is the start of the block's leaf root. Every block with no leaves has a
// root of zeros, so such a block is marked by its state digest, which covers all the blocks before it.
func Mark(header *wire.Header) []byte {
	var mark [markBytes]byte
	copy(mark[:], header.LeafRoot)
	if mark == [markBytes]byte{} {
		copy(mark[:], header.StateDigest)
	}
	return mark[:]
}

// HasMark reports whether a cursor's mark fits a block. An empty mark fits any. Stored cursors may have zeros for a block with
// no leaves, which fit any such block.
func HasMark(header *wire.Header, mark []byte) bool {
	return bytes.HasPrefix(header.LeafRoot, mark) || bytes.Equal(Mark(header), mark)
}
