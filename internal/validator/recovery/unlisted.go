package recovery

import (
	"context"
	"slices"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A cut lists the last of the blocks that it keeps without certificates. Any before those stand on their anchors alone.

func (r *Rebuilt) listed() [][]byte { return r.Headers[max(len(r.Headers)-anchor.MostListed, 0):] }

// anchorUnlisted reports whether it has found the true header of each of some blocks whose certificate is not sound.
func (r *Rebuilt) anchorUnlisted(ctx context.Context, blocks []*nodepb.Archived) bool {
	l := &r.lineage
	for _, block := range blocks {
		if _, err := l.open(block.Certificate, block.Height); err == nil {
			continue
		}
		epoch := l.epochs.At(block.Height)
		lists := func(end *wire.Header) bool {
			return len(end.GetCut().GetUncertified()) >= anchor.MostListed && end.Cut.KeptEpoch == epoch
		}
		if !slices.ContainsFunc(l.ends, lists) || !r.anchorBack(ctx, block.Height, l.epochs[epoch]) {
			return false
		}
	}
	return true
}

// anchorBack reports whether the sources have all the headers from first to just below a cut. Each anchor needs later ones.
func (r *Rebuilt) anchorBack(ctx context.Context, first, cut uint64) bool {
	r.searchHistory(ctx, first, cut)
	anchored := r.lineage.anchored
	prover := anchor.NewProver(r.lineage.handovers, func(height uint64) ([]byte, error) { return anchored[height], nil })
	for end := cut; end > first; end-- {
		for _, offered := range r.loose[end-1] {
			if anchored[end-1] == nil && prover.ByCut(offered.GetHeader()) != nil {
				anchored[end-1] = slices.Clone(offered.GetHeader())
			}
		}
		if anchored[end-1] == nil {
			return false
		}
	}
	return true
}
