package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/archive"
	"harbourline.example/calltree/internal/certify"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/merkle"
	"harbourline.example/calltree/internal/node/nodepb"
	"harbourline.example/calltree/wire"
)

// A page of history ends with the block that takes it past either limit.
const (
	pageBytes    = 2 << 20
	scannedBytes = 16 << 20
)

// History implements the service.
func (s *Server) History(ctx context.Context, req *connect.Request[wire.HistoryRequest]) (*connect.Response[wire.HistoryResponse], error) {
	who, _, err := s.authorize(req.Msg.Permit, "History")
	if err != nil {
		return nil, err
	}
	leave, err := s.enter()
	if err != nil {
		return nil, err
	}
	defer leave()
	past := s.config.Backend.Archive()
	if past == nil {
		return nil, errNotReady()
	}
	s.awaitBlock(ctx, past, req.Msg.From, waitFor(req.Msg.WaitMs))
	p := &page{server: s, who: who, epoch: req.Msg.Epoch, reply: new(wire.HistoryResponse)}
	p.reply.Oldest, p.reply.End = past.Span()
	if req.Msg.From >= p.reply.Oldest {
		p.reply.Next = req.Msg.From
		if err := errors.Join(past.Read(req.Msg.From, p.add), p.err); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return connect.NewResponse(p.reply), nil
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
	server         *Server
	who            viewer
	epoch          uint64
	reply          *wire.HistoryResponse
	shown, scanned int
	err            error
}

func (p *page) add(block *nodepb.Archived) (more bool) {
	var visible []int
	for i, encoded := range block.Leaves {
		var leaf wire.Leaf
		if p.err = proto.Unmarshal(encoded, &leaf); p.err != nil {
			return false
		}
		if p.scanned += len(encoded); p.who.sees(&leaf) {
			visible = append(visible, i)
		}
	}
	if len(visible) > 0 {
		if p.err = p.show(p.server.config.Backend.View(), block, visible); p.err != nil {
			return false
		}
	}
	p.scanned += len(block.Certificate.GetHeader())
	p.reply.Next = block.Height + 1
	return p.shown < pageBytes && p.scanned < scannedBytes
}

// sees passes each outcome once, in the block that decided it, and each event.
func (v viewer) sees(leaf *wire.Leaf) bool {
	signers := leaf.GetEvent().GetSigners()
	if outcome := leaf.GetOutcome(); outcome != nil && !outcome.Repeated {
		signers = outcome.Signers
	}
	return len(signers) > 0 && (v.seesAll || slices.Contains(signers, v.name))
}

func (p *page) show(view *ledger.View, block *nodepb.Archived, visible []int) error {
	header, err := certify.ParseHeader(p.server.config.Consortium, p.server.config.Ledger, block.Certificate.GetHeader())
	if err != nil {
		return err
	}
	if view == nil {
		return errNotReady()
	}
	hashes := make([][32]byte, len(block.Leaves))
	for i, leaf := range block.Leaves {
		hashes[i] = merkle.LeafHash(block.Salts[i], leaf)
	}
	tree := merkle.New(hashes)
	excerpt := &wire.Excerpt{Handovers: handovers(view, p.epoch, header.Epoch), Certificate: block.Certificate}
	for _, i := range visible {
		excerpt.Proofs = append(excerpt.Proofs, &wire.Proof{Leaf: block.Leaves[i], Salt: block.Salts[i], Index: uint32(i), Path: tree.Path(i)})
	}
	p.epoch += uint64(len(excerpt.Handovers))
	p.shown += proto.Size(excerpt)
	p.reply.Excerpts = append(p.reply.Excerpts, excerpt)
	return nil
}
