package anchor

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// BeyondCutError refuses a header that its ledger has lost, if it was ever genuine.
type BeyondCutError struct{ Cut, Header Header }

func (e *BeyondCutError) Error() string {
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
	case header.Cut == nil && header.AfterCut() != nil && end.AfterCut() != nil && !bytes.Equal(header.AfterCut(), end.AfterCut()):
		return true // It follows a rival of the cut that began the epoch.
	}
	return end.Height-header.Height <= uint64(len(end.Cut.Uncertified)) && !certify.Covers(end.Header, header.Encoded)
}

// Follows reports whether a cut is the latest before a header. One from before format 6 is known only by its number, until its
// ledger switches.
func Follows(cut Header, header *wire.Header) bool {
	if header.AfterCut() == nil {
		return header.Cuts == cut.Cut.GetNumber() && !rule.CutsNamed.In(cut.Format())
	}
	digest := certify.CutDigest(cut.Encoded)
	return header.Cuts == cut.Cut.GetNumber() && bytes.Equal(header.AfterCut(), digest[:])
}

// MostListed is how many headers a cut can list, and still be taken by other ledgers.
const MostListed = 1365

// Unlisted reports whether an anchor stands in for a header's certificate. It does only if a cut's list had no room left.
func Unlisted(end, header Header, anchor []byte) bool {
	return len(end.GetCut().GetUncertified()) >= MostListed && len(anchor) > 0 && Check(end, header, anchor) == nil
}

// ByCut returns a header that needs no certificate, or nil. That is a cut's own, one that it lists, or one that is Unlisted.
func (p *Prover) ByCut(encoded []byte) *wire.Header {
	header, err := Decode(encoded)
	if err != nil || header.Epoch >= uint64(len(p.handovers)) {
		return nil
	}
	end, err := remembered(p.ends, header.Epoch, p.end)
	if err != nil || end.Cut == nil {
		return nil
	}
	if !bytes.Equal(end.Encoded, encoded) && !certify.Covers(end.Header, encoded) {
		if path, err := p.Anchor(encoded); err != nil || !Unlisted(end, header, path) {
			return nil
		}
	}
	return header.Header
}
