package validator

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/recovery"
)

// noteParting is for holders that are about to be left out. A certificate alone does not show where its history began to differ.
func (r *recoverer) noteParting(ctx context.Context, holders []holder) {
	comparison := r.rebuilt.Compare(r.shownHandovers(), r.superseded())
	comparison.Sources(ctx, r.Sources)
	for _, h := range holders {
		if h.standing == recovery.Forked && h.source != nil {
			r.parted = lowerParting(r.parted, comparison.Parting(ctx, h.source))
		}
	}
	if slices.ContainsFunc(holders, func(h holder) bool { return h.standing == recovery.Forked }) {
		r.parted = cmp.Or(r.parted, 1)
	}
}

// parting returns the first height at which a history that is given up may differ from the kept one, or zero if none is known.
func (r *recoverer) parting() uint64 {
	parted := r.parted
	for _, p := range r.patients {
		if p.folder == nil || r.leftOut[p.own] {
			continue
		}
		cause, _ := os.ReadFile(p.folder.path(rolledBackFile)) // Most folders have none.
		if lost, made, found := blockpath.LostBlockIn(string(cause)); found {
			parted = lowerParting(parted, r.rebuilt.PartingFrom(lost, made))
		}
	}
	return parted
}

func lowerParting(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// refuseUnparted keeps an operator who has left out a fork from signing a cut that names none.
func (r *recoverer) refuseUnparted() error {
	if r.parted == 0 || r.parted >= r.Draft.Height || r.Draft.PartedAt() < r.Draft.Height {
		return nil
	}
	return errors.New("these sources show another history, and the cut does not send its readers back to where that began: " +
		"draft another, in a new file")
}
