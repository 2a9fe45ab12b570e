package anchor

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// BeyondCutError refuses a header that its ledger has lost, if it was ever genuine.
type BeyondCutError struct {
	Cut, Header Header
	// Rival says that the header follows a cut which is not in the ledger's history at all.
	Rival bool
}

func (e *BeyondCutError) Error() string {
	if e.Rival {
		return fmt.Sprintf("block %d of %s, in epoch %d, is beyond the cut: it follows a cut that has been superseded, "+
			"and what blocks of that history said no longer stands", e.Header.Height, e.Header.Ledger, e.Header.Epoch)
	}
	return fmt.Sprintf("block %d of %s, in epoch %d, is beyond the cut: the ledger was recovered from its block %d of %s, "+
		"and what later blocks of that history said no longer stands", e.Header.Height, e.Header.Ledger, e.Header.Epoch,
		e.Cut.Height-1, time.UnixMilli(e.Cut.TimeMs).UTC().Format(time.RFC3339))
}

// Is makes it an ErrFalse.
func (e *BeyondCutError) Is(target error) bool { return target == ErrFalse }

// End returns the handover that vouches for the headers of the epoch that ends[n] ended. That is the latest cut which went back
// to that epoch or to an earlier one, if there is one. The ends are consecutive and trusted.
func End(ends []Header, n int) Header {
	for _, end := range slices.Backward(ends[n:]) {
		if end.Cut != nil && end.Cut.KeptEpoch <= ends[n].Epoch {
			return end
		}
	}
	return ends[n]
}

// Beyond reports whether a handover is a cut that has lost a header of an epoch that it vouches for.
func Beyond(end, header Header) bool {
	switch {
	case end.Cut == nil || bytes.Equal(end.Encoded, header.Encoded):
		return false
	case header.Epoch != end.Cut.KeptEpoch || header.Height >= end.Height:
		return true
	case header.Epoch == end.Epoch && header.Branch != end.Branch:
		return true
	}
	return end.Height-header.Height <= uint64(len(end.Cut.Uncertified)) && !certify.Covers(end.Header, header.Encoded)
}

// ByCut returns a header that needs no certificate, or nil. That is a cut's own, or one that a whole cut lists.
func (p *Prover) ByCut(encoded []byte) *wire.Header {
	header, err := Decode(encoded)
	if err != nil || header.Epoch >= uint64(len(p.handovers)) {
		return nil
	}
	end, err := remembered(p.ends, header.Epoch, p.end)
	if err != nil || end.Cut == nil || !bytes.Equal(end.Encoded, encoded) && !certify.Covers(end.Header, encoded) {
		return nil
	}
	return header.Header
}
