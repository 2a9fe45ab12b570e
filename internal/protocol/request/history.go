package request

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// InHistory reports whether a leaf belongs in a member's history, or in everyone's: an event, or an outcome in the
// block that decided it.
func InHistory(leaf *wire.Leaf, member string, everyone bool) bool {
	signers := leaf.GetEvent().GetSigners()
	if outcome := leaf.GetOutcome(); outcome != nil && !outcome.Repeated {
		signers = outcome.Signers
	}
	return len(signers) > 0 && (everyone || slices.Contains(signers, member))
}
