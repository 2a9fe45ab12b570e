package archive

import (
	"bytes"
	"math"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Block returns what is kept of an executed block: the leaves of history and statements, and hashes in place of the others. So a
// block of nothing but reads leaves only its certificate.
//
// A hash does not show what it stands for, and a liar could pass an outcome off as a read. A copy is known to be whole
// because the header counts the listed leaves. A header of format 1 does not, so its block is kept entire.
func Block(result *ledger.Result, certificate *wire.Certificate) *nodepb.Archived {
	block := &nodepb.Archived{Height: result.Header.GetHeight(), Certificate: certificate}
	most := len(result.Leaves)
	block.Leaves, block.Salts, block.Indexes = make([][]byte, 0, most), make([][]byte, 0, most), make([]uint32, 0, most)
	for i, leaf := range result.Leaves {
		if result.Header.Listed == nil || listed(leaf.Leaf) {
			block.Leaves, block.Salts = append(block.Leaves, leaf.Bytes), append(block.Salts, leaf.Salt)
			block.Indexes = append(block.Indexes, uint32(i))
		}
	}
	if len(block.Leaves) == 0 || len(block.Leaves) == len(result.Leaves) {
		block.Indexes = nil
		return block
	}
	return proven(block, result.Tree)
}

func listed(leaf *wire.Leaf) bool { return request.Kept(leaf) }

// proven adds the hashes that lead from a block's leaves to the root.
func proven(block *nodepb.Archived, tree merkle.Prover) *nodepb.Archived {
	block.Depth, block.Siblings = uint32(tree.Depth()), merkle.Siblings(tree, block.Indexes)
	return block
}

// Index returns the place in the whole block of the nth leaf that is kept.
func Index(block *nodepb.Archived, n int) uint32 {
	if len(block.GetIndexes()) == 0 {
		return uint32(n)
	}
	return block.Indexes[n]
}

// Tree rebuilds what proves the leaves of a block that an archive holds.
func Tree(block *nodepb.Archived) merkle.Prover {
	if len(block.GetIndexes()) == 0 {
		return merkle.New(hashes(block))
	}
	return part(block)
}

func part(block *nodepb.Archived) *merkle.Part {
	return merkle.Assemble(int(block.GetDepth()), block.GetIndexes(), hashes(block), block.GetSiblings())
}

func hashes(block *nodepb.Archived) [][32]byte {
	sums := make([][32]byte, len(block.GetLeaves()))
	for i, leaf := range block.GetLeaves() {
		sums[i] = merkle.LeafHash(block.GetSalts()[i], leaf)
	}
	return sums
}

// salted reports whether a stranger's block has a good salt for each leaf, without which it cannot be hashed.
func salted(block *nodepb.Archived) bool {
	return len(block.GetSalts()) == len(block.GetLeaves()) &&
		!slices.ContainsFunc(block.GetSalts(), func(salt []byte) bool { return len(salt) > math.MaxUint8 })
}

// hasTree reports whether Tree can be given a block that has not been checked.
func hasTree(block *nodepb.Archived) bool {
	return salted(block) && (len(block.GetIndexes()) == 0 || part(block) != nil)
}

// provenPart returns what places a salted block's leaves under a header, or nil if they are not there.
func provenPart(block *nodepb.Archived, header *wire.Header) *merkle.Part {
	if p := part(block); p != nil && isRoot(p.Root(), header) {
		return p
	}
	return nil
}

// complete reports whether a salted block has exactly the leaves that Block would have kept.
func complete(block *nodepb.Archived, header *wire.Header) bool {
	pruned := len(block.GetIndexes())+len(block.GetSiblings()) > 0
	switch {
	case header.Listed != nil && len(block.GetLeaves()) != int(header.GetListed()):
		return false
	case header.Listed != nil && len(block.GetLeaves()) == 0:
		return !pruned
	case pruned && (header.Listed == nil || provenPart(block, header) == nil):
		return false
	case !pruned && !isRoot(merkle.New(hashes(block)).Root(), header):
		return false
	}
	return header.Listed == nil || !slices.ContainsFunc(block.GetLeaves(), func(encoded []byte) bool {
		var leaf wire.Leaf
		return leaf.UnmarshalVT(encoded) != nil || !listed(&leaf)
	})
}

func isRoot(hash [32]byte, header *wire.Header) bool {
	return bytes.Equal(hash[:], header.GetLeafRoot())
}
