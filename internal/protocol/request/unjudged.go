package request

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// The modes of the holds by which a dry run's trace names the ledgers on which it has not judged a change to a balance.
const (
	UnjudgedDebit  = "unjudged debit"
	UnjudgedCredit = "unjudged credit"
)

// IsMarks tells a span that names actors, what was not judged, or a commit's orders, from those of segments.
func IsMarks(span *wire.Span) bool {
	modes := []string{UnjudgedDebit, UnjudgedCredit, UnjudgedPort, OutsideHold, wire.ActedBy}
	return len(span.GetHolds()) > 0 && slices.Contains(modes, span.Holds[0].Mode)
}
