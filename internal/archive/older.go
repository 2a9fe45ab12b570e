package archive

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/google/renameio/v2"

	"harbourline.example/calltree/internal/merkle"
	"harbourline.example/calltree/internal/node/nodepb"
)

// Tree rebuilds a block's Merkle tree. The block has a salt for each leaf.
func Tree(block *nodepb.Archived) *merkle.Tree {
	hashes := make([][32]byte, len(block.GetLeaves()))
	for i, leaf := range block.GetLeaves() {
		hashes[i] = merkle.LeafHash(block.GetSalts()[i], leaf)
	}
	return merkle.New(hashes)
}

// before returns some encoded blocks that end just below a height, or none.
func (a *Archive) before(height uint64, limit int) (blocks [][]byte) {
	first, end, ok := a.locate(height - 1)
	if !ok || height > end {
		return nil
	}
	size := 0
	whole, _ := a.readSegment(first, first, height, func(block *nodepb.Archived) bool {
		encoded := encode(block)
		blocks = append(blocks, encoded)
		for size += len(encoded); size > limit; blocks = blocks[1:] {
			size -= len(blocks[0])
		}
		return true
	})
	if !whole {
		return nil
	}
	return blocks
}

// wanted returns the oldest height that the archive has, and whether older ones exist and would be kept.
func (a *Archive) wanted() (oldest uint64, more bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.segments[0].first, a.segments[0].first > 1 && a.bytes() < a.limit/4*3
}

// prepend adds a segment of encoded blocks that begin at a height, if they still end where the archive begins.
func (a *Archive) prepend(first uint64, blocks [][]byte) error {
	var file bytes.Buffer
	records := record.NewWriter(&file)
	for _, block := range blocks {
		if _, err := records.WriteRecord(block); err != nil {
			return err
		}
	}
	if err := errors.Join(records.Close(), renameio.WriteFile(a.path(first), file.Bytes(), 0o600)); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.segments[0].first != first+uint64(len(blocks)) {
		return os.Remove(a.path(first))
	}
	a.segments = slices.Insert(a.segments, 0, segment{first, int64(file.Len())})
	return nil
}
