package request

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// InHistory reports whether a leaf belongs in a member's history, or in everyone's: an event, or an outcome in the
// block that decided it.
func InHistory(leaf *wire.Leaf, member string, everyone bool) bool {
	signers := HistoryOf(leaf)
	return len(signers) > 0 && (everyone || slices.Contains(signers, member))
}

// HistoryOf returns the members in whose history a leaf belongs.
func HistoryOf(leaf *wire.Leaf) []string {
	if outcome := leaf.GetOutcome(); outcome != nil && !outcome.Repeated {
		return outcome.Signers
	}
	return leaf.GetEvent().GetSigners()
}
