package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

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
	p := &page{backend: s.config.Backend, member: who.name, everyone: req.Msg.Everyone, epoch: req.Msg.Epoch}
	if p.reply.Oldest, _ = past.Span(); from >= p.reply.Oldest {
		p.reply.Next = &wire.Position{Height: from, Index: req.Msg.From.GetIndex()}
		err := s.reading.take(ctx, who.key, func() error { return past.Read(from, p.add) })
		if err = errors.Join(err, p.err); err != nil {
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
	backend        Backend
	member         string
	everyone       bool
	epoch          uint64
	reply          wire.HistoryResponse
	shown, scanned int
	err            error
}

func (p *page) add(block *nodepb.Archived) (more bool) {
	next, proofs := p.reply.Next, []*wire.Proof(nil)
	tree := sync.OnceValue(func() *merkle.Tree { return archive.Tree(block) })
	for ; int(next.Index) < len(block.Leaves) && p.shown < pageBytes; next.Index++ {
		i, leaf := int(next.Index), new(wire.Leaf)
		if p.err = proto.Unmarshal(block.Leaves[i], leaf); p.err != nil {
			return false
		}
		if p.scanned += len(block.Leaves[i]); request.InHistory(leaf, p.member, p.everyone) {
			proof := &wire.Proof{Leaf: block.Leaves[i], Salt: block.Salts[i], Index: next.Index, Path: tree().Path(i)}
			proofs, p.shown = append(proofs, proof), p.shown+proto.Size(proof)
		}
	}
	if len(proofs) > 0 {
		p.err = p.show(block.Certificate, proofs)
	}
	if int(next.Index) >= len(block.Leaves) {
		next.Height, next.Index = block.Height+1, 0
	}
	p.scanned += proto.Size(block.Certificate)
	return p.err == nil && p.shown < pageBytes && p.scanned < scannedBytes
}

func (p *page) show(certificate *wire.Certificate, proofs []*wire.Proof) error {
	var header wire.Header
	if err := proto.Unmarshal(certificate.GetHeader(), &header); err != nil {
		return err
	}
	view := p.backend.View()
	if view == nil {
		return errNotReady()
	}
	excerpt := &wire.Excerpt{Handovers: handovers(view, p.epoch, header.Epoch), Certificate: certificate, Proofs: proofs}
	p.epoch += uint64(len(excerpt.Handovers))
	p.shown += proto.Size(certificate)
	p.reply.Excerpts = append(p.reply.Excerpts, excerpt)
	return nil
}
