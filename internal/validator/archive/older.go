package archive

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// Tree rebuilds a block's Merkle tree. The block has a salt for each leaf.
func Tree(block *nodepb.Archived) *merkle.Tree {
	hashes := make([][32]byte, len(block.GetLeaves()))
	for i, leaf := range block.GetLeaves() {
		hashes[i] = merkle.LeafHash(block.GetSalts()[i], leaf)
	}
	return merkle.New(hashes)
}

// before returns the blocks that end just below a height: as many as fit in limit bytes, and at least one if it has that.
func (a *Archive) before(height uint64, limit int) (blocks []*nodepb.Archived) {
	for size := 0; ; {
		first, _, ok := a.locate(height - 1)
		var older []*nodepb.Archived
		if ok {
			ok, _ = a.readSegment(first, first, height, func(block *nodepb.Archived) bool {
				older = append(older, block)
				return true
			})
		}
		if !ok {
			return blocks
		}
		for i, block := range slices.Backward(older) {
			if size += proto.Size(block); size > limit {
				if i == len(older)-1 && len(blocks) == 0 {
					return older[i:]
				}
				return append(older[i+1:], blocks...)
			}
		}
		blocks, height = append(older, blocks...), first
	}
}

// gap is the heights from first up to end, which an archive lacks.
type gap struct{ first, end uint64 }

// wanted returns the newest gap, if there is one and its blocks would be kept.
func (a *Archive) wanted() (missing gap, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	after := len(a.segments) - 1
	for after > 0 && a.segments[after-1].bytes > 0 {
		after--
	}
	missing = gap{first: 1, end: a.segments[after].first}
	if after > 0 {
		missing.first = a.segments[after-1].first
	}
	return missing, missing.first < missing.end && totalBytes(a.segments[after:]) < a.limit
}

// prepend adds a segment of blocks from the end of a gap, unless what follows them has been dropped meanwhile.
func (a *Archive) prepend(blocks []*nodepb.Archived) error {
	var file bytes.Buffer
	records := record.NewWriter(&file)
	for _, block := range blocks {
		if _, err := records.WriteRecord(encode(block)); err != nil {
			return err
		}
	}
	first := blocks[0].GetHeight()
	err := errors.Join(records.Close(), renameio.WriteFile(a.path(first), file.Bytes(), 0o600), store.SyncDir(a.dir))
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.segments[0].first > first+uint64(len(blocks)) {
		return os.RemoveAll(a.path(first))
	}
	a.segments = slices.DeleteFunc(a.segments, func(s segment) bool { return s.first == first })
	after := slices.IndexFunc(a.segments, func(s segment) bool { return s.first > first })
	a.segments = slices.Insert(a.segments, after, segment{first, int64(file.Len())})
	return nil
}
