package archive

import (
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/validator/nodepb"
)

const (
	// runBytes is about the size of an answer. It is small so that the votes on the same link do not wait long behind it.
	runBytes = 1 << 20
	// proofBytes is what a leaf counts for in a slice, besides its own size.
	proofBytes = 512
)

// Lender answers those who copy an archive. It is safe for concurrent use.
type Lender struct {
	Archive *Archive
	// large is the block that is being sent in slices, so that it is not read and hashed again for each.
	large atomic.Pointer[sliced]
}

type sliced struct {
	block *nodepb.Archived
	tree  merkle.Prover
}

// Answer returns the blocks that end just below a height, or the next slice of one that is too large for a message. It
// also returns how many bytes it had to read. There is no answer while the storage that has them is down.
func (l *Lender) Answer(asked *nodepb.Past) (run *nodepb.Run, read int) {
	run, read = l.run(asked)
	if run != nil {
		run.GivenUpBelow = l.Archive.givenUpBelow()
	}
	return run, read
}

func (l *Lender) run(asked *nodepb.Past) (run *nodepb.Run, read int) {
	large := l.large.Load()
	if large == nil || large.block.GetHeight()+1 != asked.GetBefore() {
		var blocks []*nodepb.Archived
		var err error
		if blocks, read, err = l.Archive.before(asked.GetBefore(), runBytes); errors.Is(err, errUnreachable) {
			return nil, read
		}
		if len(blocks) != 1 || proto.Size(blocks[0]) <= runBytes {
			return &nodepb.Run{Blocks: blocks}, read
		}
		if !hasTree(blocks[0]) { // Storage has made it up.
			return new(nodepb.Run), read
		}
		large = &sliced{blocks[0], Tree(blocks[0])}
		l.large.Store(large)
	}
	slice := &nodepb.Archived{Height: large.block.GetHeight(), Certificate: large.block.GetCertificate()}
	n := int(asked.GetSkip())
	for size := 0; n < len(large.block.Leaves) && size < runBytes; n++ {
		slice.Leaves, slice.Salts = append(slice.Leaves, large.block.Leaves[n]), append(slice.Salts, large.block.Salts[n])
		slice.Indexes, size = append(slice.Indexes, Index(large.block, n)), size+weight(large.block.Leaves[n])
	}
	more := n < len(large.block.Leaves)
	if !more {
		l.large.Store(nil)
	}
	if !more && asked.GetSkip() == 0 {
		return &nodepb.Run{Blocks: []*nodepb.Archived{large.block}}, read
	}
	return &nodepb.Run{Blocks: []*nodepb.Archived{proven(slice, large.tree)}, More: more}, read
}

func weight(leaves ...[]byte) (total int) {
	for _, leaf := range leaves {
		total += len(leaf) + proofBytes
	}
	return total
}
