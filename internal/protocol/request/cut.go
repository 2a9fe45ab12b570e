package request

import (
	"encoding/hex"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// ForOtherCut reports whether an outcome refuses a call for the cut that it names. No tree has started then, which tells it from
// another ledger's fault with the same cause.
func ForOtherCut(outcome *wire.Outcome) bool {
	fault := outcome.GetFault()
	return fault.GetCause() == string(reason.OtherCut) && outcome.StartedMs == 0 && len(fault.Details) == reason.OtherCut.Details()
}

// MissesCut reports whether an outcome is such a refusal, and is not about a call that names a given cut. Anyone can get one by
// sending an old signature, while the same call is being run under a new one.
func MissesCut(outcome *wire.Outcome, cut []byte) bool {
	return ForOtherCut(outcome) && outcome.Fault.Details[1] != hex.EncodeToString(cut)
}
