package shipment

import (
	"context"
	"slices"

	"harbourline.example/calltree/wire"
)

// lookBack shows the validator how far its epoch had come by its backup, before it ships anything. It does without what it cannot
// read, since no storage may keep a backup from being shipped.
func (s *Shipper) lookBack(ctx context.Context, c *Contents) {
	last := s.lastCertificate(ctx, c)
	if last == nil {
		s.Release()
	}
	if s.Found != nil {
		s.Found(last)
	}
}

// ReleaseThrough says that the ledger's blocks up to a height do not contradict the certificate that was found.
func (s *Shipper) ReleaseThrough(height uint64) { s.heldFrom.Store(height + 1) }

// Release says that no block can contradict it.
func (s *Shipper) Release() { s.heldFrom.Store(0) }

func (s *Shipper) holdsBack(height uint64) bool {
	from := s.heldFrom.Load()
	return 0 < from && from <= height
}

func (s *Shipper) lastCertificate(ctx context.Context, c *Contents) *wire.Certificate {
	s.mu.Lock()
	saved := s.saved
	s.mu.Unlock()
	if s.Found == nil || s.Shelf.Storage.WriteOnly() {
		return nil
	}
	for _, at := range c.Checkpoints {
		if at.Epoch <= saved.Epoch {
			continue
		}
		if manifest, err := s.Shelf.Manifest(ctx, at); err == nil && saved.Epoch < uint64(len(manifest.Handovers)) {
			return manifest.Handovers[saved.Epoch]
		}
	}
	for _, span := range slices.Backward(c.Log) {
		if span.Epoch != saved.Epoch {
			continue
		}
		if blocks, _ := s.Shelf.Blocks(ctx, span); len(blocks) > 0 {
			return blocks[len(blocks)-1].GetCertificate()
		}
		break
	}
	return nil
}
