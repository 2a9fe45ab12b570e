package client

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Unjudged names the ledgers on which a dry run has changed balances that none of its signers may read. It has taken those
// changes for granted, so the real call may still be rejected: a debit as insufficient, and a credit only if it would pass
// 2^63-1.
type Unjudged struct {
	Debits  []string `json:"debits,omitempty"`
	Credits []string `json:"credits,omitempty"`
}

// Unjudged returns nil unless this is a dry run that would commit, and has not judged every balance that it changes.
func (o *Outcome) Unjudged() *Unjudged {
	if o.Status != wire.Status_STATUS_REHEARSED {
		return nil
	}
	trace := new(wire.Trace)
	_ = proto.Unmarshal(o.Trace, trace) // The root writes the first span, so no damage comes before it.
	if len(trace.Spans) == 0 || !listsUnjudged(trace.Spans[0]) {
		return nil
	}
	unjudged := new(Unjudged)
	for _, mark := range trace.Spans[0].Holds {
		if mark.Mode == request.UnjudgedDebit {
			unjudged.Debits = append(unjudged.Debits, mark.Key)
		} else {
			unjudged.Credits = append(unjudged.Credits, mark.Key)
		}
	}
	slices.Sort(unjudged.Debits)
	slices.Sort(unjudged.Credits)
	return unjudged
}

// listsUnjudged tells the span that says what was not judged from those of segments.
func listsUnjudged(span *wire.Span) bool {
	return len(span.Holds) > 0 && (span.Holds[0].Mode == request.UnjudgedDebit || span.Holds[0].Mode == request.UnjudgedCredit)
}
