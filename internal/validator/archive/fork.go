package archive

import (
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// A cut may have kept a fork: blocks of validators that were put back, at heights that this archive has from the lost history.
// If the archive ends below the cut, only the blocks in between can show that. So it is checked as a gap is closed.

// disownFork sets aside all below a height if the block there does not lead to a cut. The prover has met the blocks above it.
func (b *Backfill) disownFork(anchors *anchor.Prover, below uint64) error {
	encoded, _ := b.Archive.localHeader(below - 1) // There may be none.
	header, err := anchor.Decode(encoded)
	endsIt := func(handover *wire.Certificate) bool {
		end, err := anchor.Decode(handover.Header)
		return err == nil && end.Cut != nil && end.Epoch >= header.Epoch
	}
	if encoded == nil || err != nil || !slices.ContainsFunc(b.Handovers(), endsIt) {
		return nil //nolint:nilerr // A scrub finds damage.
	}
	if _, err := anchors.Anchor(encoded); !errors.Is(err, anchor.ErrFalse) {
		return nil
	}
	aside := b.Archive.files.PathJoin(b.Archive.dir, store.Replaced, fmt.Sprintf("fork-%d-%d", below, header.TimeMs))
	b.Log.Warn("setting aside a history that the ledger's cut has not kept, to copy it again", "below", below, "moved_to", aside)
	return b.Archive.vacate(aside, below)
}

// vacate leaves gaps in place of the segments below a height. The newest goes last, so that a crash leaves the evidence.
func (a *Archive) vacate(aside string, below uint64) error {
	if err := durable.MkdirAll(aside); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, s := range a.segments {
		if s.first >= below || s.bytes == 0 {
			continue
		}
		if err := a.moveAside(aside, s); err != nil {
			return err
		}
		if err := a.write(s.first, nil); err != nil {
			return err
		}
		a.indexes.Remove(s.first)
		a.segments[i] = segment{first: s.first}
	}
	return nil
}
