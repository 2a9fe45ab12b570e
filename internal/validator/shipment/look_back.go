package shipment

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// lookBack shows the validator how far its epoch had come by its backup, before it ships anything. It does without what it cannot
// read, since no storage may keep a backup from being shipped.
func (s *Shipper) lookBack(ctx context.Context) {
	s.mu.Lock()
	c, saved := s.contents, s.saved
	s.mu.Unlock()
	if c == nil || s.Found == nil || s.Shelf.Storage.WriteOnly() {
		return
	}
	for _, at := range c.Checkpoints {
		if at.Epoch <= saved.Epoch {
			continue
		}
		if manifest, err := s.Shelf.Manifest(ctx, at); err == nil && saved.Epoch < uint64(len(manifest.Handovers)) {
			s.Found(manifest.Handovers[saved.Epoch])
			return
		}
	}
	for _, span := range slices.Backward(c.Log) {
		if span.Epoch != saved.Epoch {
			continue
		}
		if blocks, _ := s.Shelf.Blocks(ctx, span); len(blocks) > 0 {
			s.weighLast(ctx, blocks[len(blocks)-1].GetCertificate(), span.last())
		}
		return
	}
}

// weighLast disowns what the validator shipped after a rival of its cut. That has the same names as its present blocks.
func (s *Shipper) weighLast(ctx context.Context, last *wire.Certificate, at Point) {
	if cut := cutBefore(last.GetHeader()); cut == nil || s.Cut == nil || bytes.Equal(cut, s.Cut) {
		s.Found(last)
		return
	}
	disown := func(l *Label) { l.since, l.checkpoint = later(at, l.checkpoint), Point{} }
	if err := errors.Join(s.relabel(ctx, s.label(), disown), s.survey(ctx)); err != nil {
		s.Log.Error("its backup is of a rival cut: restart it once its storage works", "error", err)
	}
}

func cutBefore(encoded []byte) []byte {
	var header wire.Header
	_ = proto.Unmarshal(encoded, &header) // A malformed one follows none.
	return header.AfterCut()
}
