package recovery

import (
	"bytes"
	"context"
	"slices"

	"harbourline.example/calltree/wire"
)

// Forks returns a height at which a shipped backup has another certified block than the rebuilt ledger, since the last cut.
// Machines that were put back have then certified a second history, and neither is damaged.
func (r *Rebuilt) Forks(ctx context.Context, source *Source) (height uint64, forks bool) {
	latest := pointOf(source.Latest)
	if source.storage == "" || source.Latest == nil || latest.Epoch < r.lineage.cutEpoch() {
		return 0, false
	}
	// Two histories never meet again, so it is enough to compare the last block that one set has certified in both.
	height = min(latest.Height, r.Reached().Height)
	if latest.Epoch < r.Reached().Epoch {
		height = min(height, r.lineage.ends[latest.Epoch].GetHeight())
	}
	held, err := r.Archived.Header(height)
	if err != nil || height == 0 {
		return 0, false
	}
	certificates := []*wire.Certificate{source.Latest}
	if height < latest.Height {
		certificates = slices.Clone(r.loose[height]) // Its log may begin after a checkpoint of that block.
		for block, unread := range source.blocks(ctx, height-1, r.lineage.sets[r.lineage.epochs.At(height)]) {
			if unread == nil {
				certificates = append(certificates, block.Certificate)
			}
			break
		}
	}
	return height, slices.ContainsFunc(certificates, func(certificate *wire.Certificate) bool {
		return !bytes.Equal(held, certificate.GetHeader()) && r.lineage.own(certificate, height) != nil
	})
}
