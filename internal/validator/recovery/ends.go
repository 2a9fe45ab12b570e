package recovery

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/anchor"
)

// ends are the headers of a ledger's handovers, by epoch.
type ends []anchor.Header

// giveUp returns the last block that a cut has kept, if that cut has lost a header's block.
func (e ends) giveUp(header anchor.Header) (kept uint64, lost bool) {
	if header.Epoch >= uint64(len(e)) {
		return 0, false
	}
	end := anchor.End(e, int(header.Epoch))
	return end.Height - 1, anchor.Beyond(end, header)
}

// passBy reports whether a header follows a rival of one of these cuts.
func (e ends) passBy(header anchor.Header) bool {
	for _, end := range slices.Backward(e[:min(header.Epoch, uint64(len(e)))]) {
		if end.Cut != nil {
			return !anchor.Follows(end, header.Header)
		}
	}
	return header.Cuts > 0 && header.Epoch >= uint64(len(e))
}
