package receipt

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/wire"
)

// lineage is a ledger's epochs, oldest first. handovers[n] ended sets[n], and ends[n] is its header. Its slices are never
// changed, so it can be shared.
type lineage struct {
	sets      []*wire.ValidatorSet
	handovers []*wire.Certificate
	ends      []anchor.Header
	// offer is what it would become by a cut that has not been accepted.
	offer *lineage
	// superseded are the cuts that it once had, and whose rivals it now leads through.
	superseded []*wire.Certificate
}

func (l lineage) newest() *wire.ValidatorSet { return l.sets[len(l.sets)-1] }

// has reports whether a handover is one of its own, or is from before its first epoch.
func (l lineage) has(header *wire.Header, handover *wire.Certificate) bool {
	first := l.sets[0].Epoch
	return header.Epoch < first ||
		header.Epoch < l.newest().Epoch && bytes.Equal(l.ends[header.Epoch-first].Encoded, handover.Header)
}

// upTo leaves out the end of an epoch that is not before its first, and all that follows.
func (l lineage) upTo(epoch uint64) lineage {
	n := min(epoch, l.newest().Epoch) - l.sets[0].Epoch
	return lineage{sets: l.sets[:n+1], handovers: l.handovers[:n], ends: l.ends[:n]}
}

func (l lineage) with(next *wire.ValidatorSet, handover *wire.Certificate, header *wire.Header) lineage {
	l.sets, l.handovers = append(slices.Clip(l.sets), next), append(slices.Clip(l.handovers), handover)
	l.ends = append(slices.Clip(l.ends), anchor.Header{Header: header, Encoded: handover.Header})
	return l
}

// end returns the handover that vouches for the blocks of sets[n], and those that lead up to it, or nothing for the newest epoch.
func (l lineage) end(n int) (end anchor.Header, through []*wire.Certificate) {
	if n == len(l.ends) {
		return end, nil
	}
	end = anchor.End(l.ends, n)
	return end, slices.Clip(l.handovers[:end.Epoch-l.sets[0].Epoch+1])
}
