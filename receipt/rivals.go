package receipt

import (
	"math"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// RivalsFrom returns the lowest height at which a ledger's blocks may differ from those that were shown under a number of cuts,
// because a cut with that number or a lower one had a rival that has since been superseded. It is the largest height if none had.
// If the Trust has never followed that rival, it cannot tell how far back that went, and the height is 1.
func (t *Trust) RivalsFrom(ledger string, cuts uint32) uint64 {
	known, _ := t.lineage(ledger)
	from, own := uint64(math.MaxUint64), t.Cuts(ledger)
	if cuts == 0 {
		return from
	}
	rivals := known.supersededAfter(cuts)
	for _, certificate := range known.superseded {
		rival, err := anchor.Decode(certificate.Header)
		if name := digestOf(certificate); err == nil && rivals[name] {
			delete(rivals, name)
			if rival.Cut.GetNumber() > cuts {
				continue
			}
			from = min(from, rival.Height)
			for _, cut := range own {
				if cut.Cut.Number >= rival.Cut.GetNumber() {
					from = min(from, cut.Height)
				}
			}
		}
	}
	if len(rivals) > 0 {
		return 1
	}
	return from
}

// supersededAfter returns the digests of the cuts that are not its own, and that only its cuts above a number name.
func (l lineage) supersededAfter(cuts uint32) map[string]bool {
	rivals, settled := map[string]bool{}, map[string]bool{}
	for n, end := range l.ends {
		for _, digest := range end.Cut.GetEarlier() {
			if end.Cut.Number <= cuts {
				settled[string(digest)] = true
			} else if !settled[string(digest)] {
				rivals[string(digest)] = true
			}
		}
		if end.Cut != nil {
			settled[digestOf(l.handovers[n])] = true
		}
	}
	return rivals
}

func digestOf(cut *wire.Certificate) string {
	digest := certify.CutDigest(cut.Header)
	return string(digest[:])
}
