package recovery

import (
	"bytes"
	"context"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/merkle"
)

// Machines that are put back order an empty block or two before they are stopped. Such a block has no outcome, no answer and no
// batch, so nobody has been told anything by it, and it makes no second history.

// Spoken is the last block of a history that may have told somebody something.
type Spoken struct{ at place }

// Height is that of the block.
func (s Spoken) Height() uint64 { return s.at.height }

// LastSpoken goes back no further than the rebuilt history does.
func (r *Rebuilt) LastSpoken() Spoken {
	at, none := r.began, merkle.New(nil).Root()
	for height := r.Reached().Height; height > 0; height-- {
		encoded, err := r.Archived.Header(height)
		header, malformed := anchor.Decode(encoded)
		if err != nil || malformed != nil {
			break
		}
		at = placeOf(header)
		if header.Next != nil || !bytes.Equal(header.LeafRoot, none[:]) {
			break
		}
	}
	return Spoken{at}
}

// Has reports whether the rebuilt ledger has all that another history has told anybody.
func (c *Comparison) Has(ctx context.Context, other Spoken) bool {
	return c.place(ctx, other.at, nil) == Shared
}
