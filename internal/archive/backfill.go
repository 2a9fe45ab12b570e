package archive

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/certify"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/node/nodepb"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

const (
	// A validator asks for chunkBytes of blocks every chunkEvery, which leaves both ends free for their real work.
	chunkBytes = 4 << 20
	chunkEvery = time.Second
	// Once every peer has been asked in vain, they are asked only this often.
	retryEvery = 10 * time.Minute
	// envelopeBytes is room for what a message adds to its blocks.
	envelopeBytes = chunkBytes / 8
)

// Backfill copies older blocks from the other validators into an archive that began at a snapshot. Without it, a
// ledger would forget its history as its seats changed hands. Each block is checked against its certificate.
type Backfill struct {
	Archive    *Archive
	Consortium []byte
	Verifier   certify.Checker
	Network    order.Network
	// Peers returns the other validators, and Validators the set of an epoch, or nil.
	Peers      func() []order.NodeKey
	Validators func(epoch uint64) *wire.ValidatorSet

	mu       sync.Mutex
	asked    order.NodeKey
	answer   [][]byte
	servedAt map[order.NodeKey]time.Time
}

// Run fetches blocks until the context ends, or a write fails.
func (b *Backfill) Run(ctx context.Context) error {
	for turn, failures := 0, 0; ; {
		oldest, more := b.Archive.wanted()
		pause, peers := retryEvery, b.Peers()
		if more && failures < 2*limits.Seats {
			pause = chunkEvery
			b.ask(peers[turn%len(peers)], oldest)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
		switch blocks := b.take(); {
		case pause == retryEvery:
			failures = 0
		case b.precede(blocks, oldest):
			if err := b.Archive.prepend(oldest-uint64(len(blocks)), blocks); err != nil {
				return err
			}
			failures = 0
		default:
			failures++
		}
		// Each chunk comes from another peer, so that one that sends a block at a time slows only its own turns.
		turn++
	}
}

func (b *Backfill) ask(peer order.NodeKey, before uint64) {
	b.mu.Lock()
	b.asked = peer
	b.mu.Unlock()
	b.Network.Send(peer, encode(&nodepb.Past{Before: before}))
}

func (b *Backfill) take() (blocks [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	blocks, b.asked, b.answer = b.answer, order.NodeKey{}, nil
	return blocks
}

// precede reports whether encoded blocks are certified, and are the ones just below a height. It encodes them
// afresh, which drops any padding.
func (b *Backfill) precede(blocks [][]byte, height uint64) bool {
	if len(blocks) == 0 || uint64(len(blocks)) >= height {
		return false
	}
	for i, encoded := range blocks {
		var block nodepb.Archived
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &block)
		if err != nil || block.GetHeight() != height-uint64(len(blocks)-i) || !b.certified(&block) {
			return false
		}
		blocks[i] = encode(&block)
	}
	return true
}

func (b *Backfill) certified(block *nodepb.Archived) bool {
	var claimed wire.Header
	if proto.Unmarshal(block.GetCertificate().GetHeader(), &claimed) != nil || len(block.GetSalts()) != len(block.GetLeaves()) {
		return false
	}
	set := b.Validators(claimed.GetEpoch())
	if set == nil || slices.ContainsFunc(block.GetSalts(), func(salt []byte) bool { return len(salt) > math.MaxUint8 }) {
		return false
	}
	header, err := certify.Open(b.Verifier, b.Consortium, set, block.GetCertificate())
	root := Tree(block).Root()
	return err == nil && header.GetHeight() == block.GetHeight() && bytes.Equal(header.GetLeafRoot(), root[:])
}

// Receive takes a message from a validator of this ledger, which may be lying. It may take as long as reading a segment.
func (b *Backfill) Receive(from order.NodeKey, message []byte) {
	var past nodepb.Past
	if len(message) > chunkBytes+envelopeBytes || proto.Unmarshal(message, &past) != nil {
		return
	}
	b.mu.Lock()
	if from == b.asked && len(past.GetBlocks()) > 0 {
		b.answer = past.GetBlocks()
	}
	serve := past.GetBefore() > 0 && time.Since(b.servedAt[from]) >= chunkEvery/2
	if serve {
		if b.servedAt == nil {
			b.servedAt = map[order.NodeKey]time.Time{}
		}
		b.servedAt[from] = time.Now()
	}
	b.mu.Unlock()
	if serve {
		b.Network.Send(from, encode(&nodepb.Past{Blocks: b.Archive.before(past.GetBefore(), chunkBytes)}))
	}
}

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // These have no strings, which alone can make this fail.
	return encoded
}
