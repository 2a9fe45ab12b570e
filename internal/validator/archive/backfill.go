package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// A run of blocks fits in one piece, unless it is a single block. That may take up to limits.ArchivedBlockBytes.
	pieceBytes = 4 << 20
	runBytes   = pieceBytes * 7 / 8
	// rest follows each piece, which leaves both ends free for their real work.
	rest = 200 * time.Millisecond
	// A peer is given as long for a piece as it has taken so far, within these bounds.
	firstPatience = time.Second
	lastPatience  = 30 * time.Second
)

// BackfillConfig sets up a Backfill.
type BackfillConfig struct {
	Archive    *Archive
	Consortium []byte
	Verifier   certify.Checker
	Network    order.Network
	// Peers returns the other seats, and Validators the set of an epoch, or nil.
	Peers      func() []order.NodeKey
	Validators func(epoch uint64) *wire.ValidatorSet
	Log        *slog.Logger
}

// Backfill copies from the other validators the blocks that a snapshot passed over, newest first.
//
// A newcomer takes its seat only when this is done: when its archive is whole or full, or five seats say that they lack
// the next block. They cannot say that while three honest ones have it, so history outlasts any number of rotations.
// Liars cannot falsify it, since each block is checked against its certificate. Nor can they stall it: five answers do
// not need theirs, and the next turn is always of the peer that has taken the least time.
type Backfill struct {
	BackfillConfig
	done  atomic.Bool
	spent map[order.NodeKey]time.Duration

	mu       sync.Mutex
	awaited  question
	answer   chan []byte
	servedAt map[order.NodeKey]time.Time
}

type question struct {
	peer   order.NodeKey
	before uint64
	offset uint32
}

// NewBackfill returns a Backfill that answers peers, and that asks them once it is run.
func NewBackfill(config BackfillConfig) *Backfill {
	return &Backfill{BackfillConfig: config, spent: map[order.NodeKey]time.Duration{}, servedAt: map[order.NodeKey]time.Time{}}
}

// Done reports whether the archive has all that the ledger can give it.
func (b *Backfill) Done() bool { return b.done.Load() }

// Run returns when the context ends, or a write fails.
func (b *Backfill) Run(ctx context.Context) error {
	missing, more := b.Archive.wanted()
	if more {
		b.Log.Info("copying older history from the other validators", "below_height", missing.end)
	}
	for ; more; missing, more = b.Archive.wanted() {
		blocks := b.find(ctx, missing)
		if ctx.Err() != nil {
			return nil
		}
		if len(blocks) == 0 {
			break
		}
		if err := errors.Join(b.Archive.prepend(blocks), b.Archive.trim()); err != nil {
			return err
		}
	}
	b.done.Store(true)
	<-ctx.Done()
	return nil
}

// find returns the last blocks of a gap, or none once every peer has had a turn and a quorum has not kept them.
func (b *Backfill) find(ctx context.Context, missing gap) []*nodepb.Archived {
	tried, lacking := map[order.NodeKey]bool{}, map[order.NodeKey]bool{}
	for ctx.Err() == nil {
		peers := b.Peers()
		hopes := slices.DeleteFunc(slices.Clone(peers), func(peer order.NodeKey) bool { return lacking[peer] })
		if len(peers)-len(hopes) >= limits.Quorum {
			hopes = slices.DeleteFunc(hopes, func(peer order.NodeKey) bool { return tried[peer] })
		}
		if len(hopes) == 0 {
			break
		}
		peer := slices.MinFunc(hopes, func(x, y order.NodeKey) int { return cmp.Compare(b.spent[x], b.spent[y]) })
		began := time.Now()
		encoded, answered := b.fetch(ctx, peer, missing.end)
		blocks := b.open(encoded, missing)
		b.spent[peer] += time.Since(began)
		if len(blocks) > 0 {
			return blocks
		}
		tried[peer], lacking[peer] = true, answered && len(encoded) == 0
	}
	return nil
}

// fetch gathers one peer's pieces of the run that ends below a height.
func (b *Backfill) fetch(ctx context.Context, peer order.NodeKey, before uint64) (run []byte, answered bool) {
	patience := min(firstPatience+b.spent[peer], lastPatience)
	for len(run) <= limits.ArchivedBlockBytes {
		answer := make(chan []byte, 1)
		b.mu.Lock()
		b.awaited, b.answer = question{peer, before, uint32(len(run))}, answer
		b.mu.Unlock()
		b.Network.Send(peer, encode(&nodepb.Past{Before: before, Offset: uint32(len(run))}))
		select {
		case <-ctx.Done():
			return nil, false
		case <-time.After(patience):
			return nil, false
		case piece := <-answer:
			time.Sleep(rest)
			if run = append(run, piece...); len(piece) < pieceBytes {
				return run, true
			}
		}
	}
	return nil, false
}

// open returns the blocks of a run that lie in a gap, if they are certified and end where it does.
func (b *Backfill) open(encoded []byte, missing gap) []*nodepb.Archived {
	var run nodepb.Run
	if untrusted.Unmarshal(encoded, &run) != nil {
		return nil
	}
	blocks := run.GetBlocks()
	blocks = blocks[len(blocks)-int(min(uint64(len(blocks)), missing.end-missing.first)):]
	for i, block := range blocks {
		if block.GetHeight() != missing.end-uint64(len(blocks)-i) || !b.certified(block) {
			return nil
		}
	}
	return blocks
}

func (b *Backfill) certified(block *nodepb.Archived) bool {
	var claimed wire.Header
	if untrusted.Unmarshal(block.GetCertificate().GetHeader(), &claimed) != nil || len(block.GetSalts()) != len(block.GetLeaves()) {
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
	if proto.Unmarshal(message, &past) != nil || len(past.GetPiece()) > pieceBytes {
		return
	}
	if past.Piece == nil {
		b.serve(from, past.GetBefore(), past.GetOffset())
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.answer != nil && b.awaited == (question{from, past.GetBefore(), past.GetOffset()}) {
		b.answer <- past.GetPiece()
		b.answer = nil
	}
}

// serve says nothing of heights that this validator has yet to reach, since an empty run means that it never will have them.
func (b *Backfill) serve(to order.NodeKey, before uint64, offset uint32) {
	b.mu.Lock()
	rested := time.Since(b.servedAt[to]) >= rest
	if rested {
		b.servedAt[to] = time.Now()
	}
	b.mu.Unlock()
	if _, next := b.Archive.Span(); !rested || before == 0 || before > next {
		return
	}
	run := encode(&nodepb.Run{Blocks: b.Archive.before(before, runBytes)})
	piece := []byte{}
	if int(offset) < len(run) && len(run) <= limits.ArchivedBlockBytes {
		piece = run[offset:min(int(offset)+pieceBytes, len(run))]
	}
	b.Network.Send(to, encode(&nodepb.Past{Before: before, Offset: offset, Piece: piece}))
}

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // These have no strings, which alone can make this fail.
	return encoded
}
