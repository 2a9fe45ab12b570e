package certify

import (
	"encoding/binary"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A ledger that is put back past a handover can end the same epoch again, with other keys. Each history's later certificates then
// look like forgeries in the other. Only the first two handovers that differ are signed by validators whom both know, so a
// witness and a validator compare marks of their handovers to find that epoch.

// MarkHandovers returns the marks of the last few of some handovers, which lead to an epoch. It is nil if there are none.
func MarkHandovers(handovers []*wire.Certificate, epoch uint64) *wire.HandoverMarks {
	handovers = handovers[max(len(handovers)-limits.ShownCertificates, 0):]
	if len(handovers) == 0 {
		return nil
	}
	marks := &wire.HandoverMarks{FirstEpoch: epoch - uint64(len(handovers))}
	for _, handover := range handovers {
		marks.Marks = append(marks.Marks, markOf(handover))
	}
	return marks
}

func markOf(handover *wire.Certificate) uint64 {
	digest := HeaderDigest(handover.Header)
	return binary.BigEndian.Uint64(digest[:])
}

// Parting returns the first epoch that has ended by another handover than the marked one. handoverOf returns nil where it has
// none. Each handover vouches for those before it, so a history that agrees costs one digest.
func Parting(marks *wire.HandoverMarks, handoverOf func(epoch uint64) *wire.Certificate) (epoch uint64, parted bool) {
	for n := min(len(marks.GetMarks()), limits.ShownCertificates) - 1; n >= 0; n-- {
		switch own := handoverOf(marks.FirstEpoch + uint64(n)); {
		case own == nil:
		case markOf(own) == marks.Marks[n]:
			return epoch, parted
		default:
			epoch, parted = marks.FirstEpoch+uint64(n), true
		}
	}
	return epoch, parted
}
