package api

import (
	"slices"
	"sync"
)

// These bound the blocks that readers are part way through. The newest is kept however large it is.
const (
	begunBytes  = 64 << 20
	begunBlocks = 16
)

// begun keeps the archived blocks within which pages have lately ended. A block of many pages is then read, decoded and
// hashed once, and not once for each of them.
type begun struct {
	mu     sync.Mutex
	blocks []*listing // oldest first
	bytes  int
}

func (b *begun) index(height uint64) int {
	return slices.IndexFunc(b.blocks, func(l *listing) bool { return l.header.Height == height })
}

func (b *begun) find(height uint64) *listing {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := b.index(height); i >= 0 {
		return b.blocks[i]
	}
	return nil
}

func (b *begun) keep(block *listing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.index(block.header.Height) >= 0 {
		return
	}
	b.blocks, b.bytes = append(b.blocks, block), b.bytes+block.bytes
	for len(b.blocks) > 1 && (b.bytes > begunBytes || len(b.blocks) > begunBlocks) {
		b.bytes -= b.blocks[0].bytes
		b.blocks = slices.Delete(b.blocks, 0, 1)
	}
}
