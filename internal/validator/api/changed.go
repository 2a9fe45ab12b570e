package api

import (
	"bytes"
	"slices"
	"sync"

	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// changedBytes bounds the leaves of the blocks that are kept decoded. They take about five times as much memory.
const changedBytes = 8 << 20

// changedBlock is one block's changes, as all its readers share them.
type changedBlock struct {
	*changelog.Block
	header *wire.Header
	bytes  int
	// whole is unset if the changes were not read, since they cannot have the key that is wanted.
	whole bool
}

func readChanged(archived *nodepb.Archived, key string) (_ *changedBlock, err error) {
	block := &changedBlock{Block: new(changelog.Block), header: new(wire.Header), bytes: blockOverhead}
	if err := block.header.UnmarshalVT(archived.GetCertificate().GetHeader()); err != nil {
		return nil, err
	}
	for _, leaf := range archived.Leaves {
		block.bytes += len(leaf)
	}
	block.whole = key == ""
	if !block.whole {
		err = changelog.Written(archived.Leaves, func(written string) { block.whole = block.whole || written == key })
	}
	if block.whole {
		block.Block, err = changelog.Read(archived.Leaves)
	}
	return block, err
}

// changed keeps the newest blocks that anyone has read, and those within which a page has ended, so that each is decoded once.
type changed struct {
	mu sync.Mutex
	// cut is the digest of the ledger's latest when the blocks were read. Another may give their heights to others.
	cut    []byte
	blocks []*changedBlock // in the order of reading
	bytes  int
}

func (c *changed) index(height uint64) int {
	return slices.IndexFunc(c.blocks, func(b *changedBlock) bool { return b.header.Height == height })
}

func (c *changed) find(cut []byte, height uint64) *changedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.index(height); i >= 0 && bytes.Equal(cut, c.cut) {
		return c.blocks[i]
	}
	return nil
}

func (c *changed) keep(cut []byte, block *changedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !bytes.Equal(cut, c.cut) {
		c.cut, c.blocks, c.bytes = cut, nil, 0
	}
	if c.index(block.header.Height) >= 0 {
		return
	}
	c.blocks, c.bytes = append(c.blocks, block), c.bytes+block.bytes
	for len(c.blocks) > 1 && (c.bytes > changedBytes || len(c.blocks) > 2*followerBlocks) {
		c.bytes -= c.blocks[0].bytes
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
}
