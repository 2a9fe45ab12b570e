package request

import (
	"bytes"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// JustSent reports whether an outcome is that of a commit which its own block has sent to other ledgers.
func JustSent(outcome *wire.Outcome) bool {
	return outcome.GetStatus() == wire.Status_STATUS_COMMITTED && !outcome.Repeated && !outcome.Applied
}

// BitmapBytes is how much of an Awaited leaf's participants belongs to each leaf before it.
func BitmapBytes(awaited *wire.Awaited) int { return (len(awaited.Streams) + 7) / 8 }

// SetParticipants writes the bitmap of the outcome that is at an index of its block.
func SetParticipants(awaited *wire.Awaited, index int, outcome *wire.Outcome, takesPart func(ledger string) bool) {
	bitmap := awaited.Participants[index*BitmapBytes(awaited):][:BitmapBytes(awaited)]
	for i := range bitmap {
		bitmap[i] = outcome.Intent[i%len(outcome.Intent)]
	}
	for i, stream := range awaited.Streams {
		if takesPart(stream.Ledger) {
			bitmap[i/8] ^= 1 << (i % 8)
		}
	}
}

// AppendParticipants appends the streams that must acknowledge the outcome at an index of the leaf's block. It appends none
// unless that outcome was just sent.
func AppendParticipants(
	streams []*wire.AwaitedStream, awaited *wire.Awaited, index int, outcome *wire.Outcome,
) []*wire.AwaitedStream {
	width := BitmapBytes(awaited)
	if !JustSent(outcome) || len(outcome.Intent) == 0 || (index+1)*width > len(awaited.Participants) {
		return streams
	}
	for i, stream := range awaited.Streams {
		if (awaited.Participants[index*width+i/8]^outcome.Intent[i/8%len(outcome.Intent)])&(1<<(i%8)) != 0 {
			streams = append(streams, stream)
		}
	}
	return streams
}

// Acknowledges reports whether a participant's certified head shows that it has applied an awaited batch. A batch's number begins
// with the two ledgers' counts of cuts. After another cut the numbers are higher, but only the root can tell what was lost.
// Rival cuts share their count, so a participant that has had a cut must be after the very one that the root names.
func Acknowledges(header *wire.Header, head *wire.StreamHead, awaited *wire.AwaitedStream) bool {
	const countBits = 64 - 2*limits.CutBits
	sameCut := bytes.Equal(header.AfterCut(), awaited.Cut) && (header.Cuts == 0 || len(awaited.Cut) > 0)
	return header.Ledger == awaited.Ledger && header.Epoch >= awaited.Epoch && sameCut &&
		head.Applied >= awaited.Sequence && head.Applied>>countBits == awaited.Sequence>>countBits
}
