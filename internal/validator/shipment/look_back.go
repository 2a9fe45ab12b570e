package shipment

import (
	"context"
	"slices"
)

// lookBack shows the validator how far its epoch had come by its backup, before it ships anything. It does without what it cannot
// read, since no storage may keep a backup from being shipped.
func (s *Shipper) lookBack(ctx context.Context, c *Contents) {
	s.mu.Lock()
	saved := s.saved
	s.mu.Unlock()
	if s.Found == nil || s.Shelf.Storage.WriteOnly() {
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
			s.Found(blocks[len(blocks)-1].GetCertificate())
		}
		return
	}
}
