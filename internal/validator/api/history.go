package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A page of history ends when it has shown, or looked through, this much.
const (
	pageBytes    = 2 << 20
	scannedBytes = 16 << 20
)

var errForeign = errors.New("the block at that height is not the one that the cursor names")

// History implements the service.
func (s *Server) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	who, err := s.authorize(ctx, req.Msg.Permit, "History", req.Msg.Everyone)
	if err != nil {
		return nil, err
	}
	past, from := s.config.Backend.Archive(), req.Msg.From.GetHeight()
	if past == nil {
		return nil, errNotReady()
	}
	s.awaitBlock(ctx, past, from, waitFor(req.Msg.WaitMs))
	view := s.config.Backend.View()
	if view == nil {
		return nil, errNotReady()
	}
	if _, next := past.Span(); from > max(view.Height+1, next) {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("height %d is ahead of this validator's %d", from, view.Height))
	}
	p := &page{
		view: view, anchors: anchor.NewProver(view.Handovers, past.Header),
		member: who.name, everyone: req.Msg.Everyone, epoch: req.Msg.Epoch, mark: req.Msg.Mark,
	}
	copying := s.config.Backend.Health().GetHistoryCopying()
	if p.reply.Oldest, _ = past.Span(); from < p.reply.Oldest && copying {
		return nil, unavailable(errors.New("this validator is still copying that part of history; ask another"))
	}
	if from >= p.reply.Oldest {
		p.reply.Next = &wire.Position{Height: from, Index: req.Msg.From.GetIndex()}
		err := s.reading.take(ctx, who.key, func() error { return past.Read(from, p.add) })
		switch err = errors.Join(err, p.err); {
		case errors.Is(err, errForeign):
			return nil, connect.NewError(connect.CodeFailedPrecondition, err)
		case err != nil:
			return nil, unavailable(err)
		}
	}
	return connect.NewResponse(&p.reply), nil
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

// page gathers one reply.
type page struct {
	view    *ledger.View
	anchors *anchor.Prover
	// mark is what the first block's leaf root must begin with.
	mark           []byte
	member         string
	everyone       bool
	epoch          uint64
	reply          wire.HistoryResponse
	shown, scanned int
	err            error
}

func (p *page) add(block *nodepb.Archived) (more bool) {
	var header wire.Header
	if p.err = proto.Unmarshal(block.GetCertificate().GetHeader(), &header); p.err != nil {
		return false
	}
	if !bytes.HasPrefix(header.LeafRoot, p.mark) {
		p.err = errForeign
		return false
	}
	p.mark = nil
	next, proofs := p.reply.Next, []*wire.Proof(nil)
	tree := sync.OnceValue(func() merkle.Prover { return archive.Tree(block) })
	n := sort.Search(len(block.Leaves), func(n int) bool { return archive.Index(block, n) >= next.Index })
	for ; n < len(block.Leaves) && p.shown < pageBytes; n++ {
		index, leaf := archive.Index(block, n), new(wire.Leaf)
		if p.err = proto.Unmarshal(block.Leaves[n], leaf); p.err != nil {
			return false
		}
		if p.scanned += len(block.Leaves[n]); request.InHistory(leaf, p.member, p.everyone) {
			proof := &wire.Proof{Leaf: block.Leaves[n], Salt: block.Salts[n], Index: index, Path: tree().Path(int(index))}
			proofs, p.shown = append(proofs, proof), p.shown+proto.Size(proof)
		}
		next.Index = index + 1
	}
	if len(proofs) > 0 {
		p.show(header.Epoch, block.Certificate, proofs)
	}
	if n == len(block.Leaves) {
		next.Height, next.Index = block.Height+1, 0
	}
	p.scanned += proto.Size(block.Certificate)
	return p.shown < pageBytes && p.scanned < scannedBytes
}

// show leaves out the anchor, and the handover that calls for one, if the archive has yet to reach the end of the epoch.
func (p *page) show(epoch uint64, certificate *wire.Certificate, proofs []*wire.Proof) {
	path, err := p.anchors.Anchor(certificate.GetHeader())
	if err == nil {
		epoch++
	}
	excerpt := &wire.Excerpt{Handovers: handovers(p.view, p.epoch, epoch), Certificate: certificate, Proofs: proofs, Anchor: path}
	p.epoch += uint64(len(excerpt.Handovers))
	p.shown += proto.Size(certificate) + len(path)
	p.reply.Excerpts = append(p.reply.Excerpts, excerpt)
}
