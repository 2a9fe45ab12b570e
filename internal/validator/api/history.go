package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sort"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A page of history ends when it has shown, or read from the archive, this much.
const (
	pageBytes    = 2 << 20
	scannedBytes = 32 << 20
	// coldBlockBytes is what a block from storage counts for besides, since its certificate must be checked.
	coldBlockBytes = 32 << 10
)

// lastMarks is how many marks a page ends with. Validators end their pages at different heights, and a reader needs one block
// for which three give the same mark.
const lastMarks = 128

var errForeign = errors.New("the block at that height is not the one that the cursor names")

// History implements the service.
func (s *Server) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	who, err := s.authorize(ctx, req.Msg.Permit, "History", req.Msg.Everyone)
	if err != nil {
		return nil, err
	}
	reply, err := s.historyPage(ctx, who, req.Msg)
	if err = cmp.Or(err, s.recheck(who, req.Msg.Everyone)); err != nil {
		return nil, err
	}
	return connect.NewResponse(reply), nil
}

// Follow implements the service. Most of what a short page costs is its request, and this needs only one for them all.
func (s *Server) Follow(
	ctx context.Context, req *connect.Request[wire.HistoryRequest], stream *connect.ServerStream[wire.HistoryResponse],
) error {
	asked := req.Msg
	who, err := s.authorize(ctx, asked.Permit, "History", asked.Everyone)
	if err != nil {
		return err
	}
	for beat := time.NewTimer(limits.FollowGap); ; beat.Reset(limits.FollowGap) {
		reply, err := s.historyPage(ctx, who, asked)
		if err = cmp.Or(err, s.checkInTouch(who)); err != nil || !who.stands(s.config.Backend.View()) {
			return err
		}
		if err := stream.Send(reply); err != nil || reply.Next == nil || proto.Equal(reply.Next, asked.From) {
			return err
		}
		asked.From, asked.Mark = reply.Next, nil
		for _, excerpt := range reply.Excerpts {
			asked.Epoch += uint64(len(excerpt.Handovers))
		}
		if !reply.More {
			select {
			case <-beat.C:
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func (s *Server) historyPage(ctx context.Context, who viewer, asked *wire.HistoryRequest) (*wire.HistoryResponse, error) {
	past, from := s.config.Backend.Archive(), asked.From.GetHeight()
	if past == nil {
		return nil, errNotReady()
	}
	needed := max(from, lastBlockBefore(asked.CountUntil))
	if asked.From.GetIndex() >= request.EndOfBlock {
		needed = max(needed, from+1)
	}
	s.awaitBlock(ctx, past, needed, waitFor(asked.WaitMs))
	view := s.config.Backend.View()
	if view == nil {
		return nil, errNotReady()
	}
	if _, next := past.Span(); from > max(view.Height+1, next) {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("height %d is ahead of this validator's %d", from, view.Height))
	}
	p := &page{
		excerpter: newExcerpter(view, past, asked.Epoch), member: who.name, scope: who.scope, asked: asked, mark: asked.Mark,
	}
	p.reply.Oldest, _ = past.Span()
	if from < p.reply.Oldest {
		if err := s.checkPruned(past, p.reply.Oldest); err != nil {
			return nil, err
		}
	} else {
		p.reply.Next = &wire.Position{Height: from, Index: asked.From.GetIndex()}
		switch err := errors.Join(s.fill(ctx, p, who, past, needed), p.err); {
		case errors.Is(err, errForeign):
			return nil, connect.NewError(connect.CodeFailedPrecondition, err)
		case errors.Is(err, archive.ErrMissing) && p.reply.Next.Height > needed: // Only the page that begins at a gap fails.
			p.reply.More = true
		case err != nil:
			return nil, unavailable(err)
		}
	}
	for _, header := range p.covered {
		p.reply.Marks = append(p.reply.Marks, request.Mark(header))
	}
	p.showLast()
	return &p.reply, nil
}

// checkPruned fails unless a reader may be told that all history is pruned below a height, at which the archive began just now.
func (s *Server) checkPruned(past *archive.Archive, oldest uint64) error {
	copying, lacking := s.config.Backend.Health().GetHistoryCopying(), past.LacksOldest()
	switch first, _ := past.Span(); {
	case copying || first < oldest:
		return unavailable(errors.New("this validator is still copying that part of history; ask another"))
	case lacking:
		return unavailable(fmt.Errorf("history below block %d is missing from this validator, and no retention has deleted it", first))
	}
	return nil
}

func lastBlockBefore(position *wire.Position) uint64 {
	if position.GetIndex() > 0 {
		return position.Height
	}
	return max(position.GetHeight(), 1) - 1
}

// fill takes turns apart for memory and for the disk, so that those who read old history do not hold up followers.
func (s *Server) fill(ctx context.Context, p *page, who viewer, past *archive.Archive, needed uint64) error {
	from := p.reply.Next.Height
	if blocks := s.recent.since(time.Now(), from, needed); blocks != nil {
		return s.following.take(ctx, who.key, func() error {
			for len(blocks) > 0 && p.add(blocks[0]) {
				blocks = blocks[1:]
			}
			return nil
		})
	}
	if _, next := past.Span(); from >= next {
		return nil
	}
	local := past.LocalFrom()
	return s.turnsFrom(past, from).take(ctx, who.key, func() error {
		if l := s.begun.find(from); l != nil {
			if !s.addTo(p, l) {
				return nil
			}
			from++
		}
		return past.Read(from, func(block *nodepb.Archived) bool {
			var l *listing
			l, p.err = listArchived(block)
			if p.err != nil {
				return false
			}
			p.scanned += l.bytes
			if block.Height < local {
				p.scanned += coldBlockBytes
			}
			return s.addTo(p, l)
		})
	})
}

// addTo adds a block from the archive to a page, and keeps it for the next page if this one ends within it.
func (s *Server) addTo(p *page, block *listing) (more bool) {
	more = p.add(block)
	if p.reply.Next.Height == block.header.Height {
		s.begun.keep(block)
	}
	return more
}

func (s *Server) awaitBlock(ctx context.Context, past *archive.Archive, height uint64, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for ctx.Err() == nil {
		published := s.watchers.nextBlock()
		if _, next := past.Span(); height < next {
			return
		}
		select {
		case <-published:
		case <-ctx.Done():
		}
	}
}

func pageLimit(asked uint32) int { return int(min(cmp.Or(asked, pageBytes), pageBytes)) }

// page gathers one reply.
type page struct {
	excerpter
	// mark is what the first block must have.
	mark           []byte
	member         string
	scope          delegation.Scope
	asked          *wire.HistoryRequest
	reply          wire.HistoryResponse
	shown, scanned int
	// covered has the headers of the last blocks before the reply's next.
	covered []*wire.Header
	// certificate is that of the last of them.
	certificate *wire.Certificate
	err         error
}

func (p *page) add(block *listing) (more bool) {
	if !request.HasMark(block.header, p.mark) {
		p.err = errForeign
		return false
	}
	p.mark, more = nil, p.take(block)
	if lastBlockBefore(p.reply.Next) == block.header.Height {
		p.covered = append(p.covered[max(0, len(p.covered)+1-lastMarks):], block.header)
		p.certificate = block.certificate
	}
	return more
}

// showLast proves to a reader who the validators are, even if the page has no entry for it.
func (p *page) showLast() {
	if len(p.covered) == 0 || p.asked.CertifiedHeight == 0 || p.asked.CountBlocks || p.asked.CountUntil != nil {
		return
	}
	if last := p.covered[len(p.covered)-1]; last.Height > p.asked.CertifiedHeight {
		p.reply.Last = p.excerpt(last, p.certificate)
	}
}

func (p *page) take(block *listing) (more bool) {
	next, entries := p.reply.Next, within(p.scope, block.entries(p.member, p.asked))
	entries = entries[before(entries, next.Index):]
	if until := p.asked.CountUntil; until != nil {
		return p.count(block.header.Height, entries, until)
	}
	if p.asked.CountBlocks {
		p.reply.BlockCounts, next.Height, next.Index = append(p.reply.BlockCounts, uint32(len(entries))), block.header.Height+1, 0
		p.reply.More = p.scanned >= scannedBytes
		return !p.reply.More
	}
	n, pathBytes, full := 0, 0, pageLimit(p.asked.PageBytes)
	if len(entries) > 0 {
		pathBytes = block.tree().Depth() * sha256.Size
	}
	for ; n < len(entries) && p.shown < full; n++ {
		p.shown += entries[n].SizeVT() + pathBytes
	}
	if n > 0 {
		p.show(block, entries[:n:n])
	}
	if n < len(entries) {
		next.Index = entries[n].Index
	} else {
		next.Height, next.Index = block.header.Height+1, 0
	}
	p.reply.More = p.shown >= full || p.scanned >= scannedBytes || block.header.Height == p.asked.LastHeight
	return !p.reply.More
}

// before returns how many of some entries come before an index.
func before(entries []*wire.Proof, index uint32) int {
	return sort.Search(len(entries), func(n int) bool { return entries[n].Index >= index })
}

// count reads further than a page does, so that it covers any page that another validator has given.
func (p *page) count(height uint64, entries []*wire.Proof, until *wire.Position) (more bool) {
	next := p.reply.Next
	switch {
	case height < until.Height:
		next.Height, next.Index = height+1, 0
	case height == until.Height:
		entries, next.Index = entries[:before(entries, until.Index)], max(next.Index, until.Index)
	default:
		return false
	}
	p.reply.Count += uint64(len(entries))
	return height < lastBlockBefore(until) && p.scanned < 2*scannedBytes
}

func (p *page) show(block *listing, entries []*wire.Proof) {
	excerpt := p.excerpt(block.header, block.certificate)
	prove(excerpt, block.tree(), entries, p.asked.SharedPaths)
	p.shown += block.certificate.SizeVT() + len(excerpt.Anchor)
	p.reply.Excerpts = append(p.reply.Excerpts, excerpt)
}

// excerpter begins the excerpts of one reply, in order of height.
type excerpter struct {
	view    *ledger.View
	anchors *anchor.Prover
	// epoch is the newest that the client will know, once it has read the excerpts so far.
	epoch uint64
}

func newExcerpter(view *ledger.View, past *archive.Archive, epoch uint64) excerpter {
	return excerpter{view, anchor.NewProver(view.Handovers, past.Header), epoch}
}

// excerpt leaves out the anchor, and the handover that calls for one, if the archive has yet to reach the end of the epoch.
func (e *excerpter) excerpt(header *wire.Header, certificate *wire.Certificate) *wire.Excerpt {
	excerpt, epoch := &wire.Excerpt{Certificate: certificate}, header.Epoch
	if path, err := e.anchors.Anchor(certificate.GetHeader()); err == nil {
		excerpt.Anchor, epoch = path, epoch+1
	}
	excerpt.Handovers = handovers(e.view, e.epoch, epoch)
	e.epoch += uint64(len(excerpt.Handovers))
	return excerpt
}

// prove puts some leaves of a tree in an excerpt, with one path for all or one for each. It leaves the entries as they are.
func prove(excerpt *wire.Excerpt, tree merkle.Prover, entries []*wire.Proof, shared bool) {
	if shared {
		excerpt.Proofs, excerpt.Shared = entries, merkle.Share(tree, entries)
		return
	}
	for _, entry := range entries {
		proof := &wire.Proof{Leaf: entry.Leaf, Salt: entry.Salt, Index: entry.Index, Path: tree.Path(int(entry.Index))}
		excerpt.Proofs = append(excerpt.Proofs, proof)
	}
}
