package client

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Unjudged says what a dry run has taken for granted, so that the real call may still end otherwise.
type Unjudged struct {
	// Debits and Credits name the ledgers on which it has changed balances that none of its signers may read. A debit may be
	// rejected as insufficient, and a credit only if it would pass 2^63-1. A peek at such a balance counts as a debit.
	Debits  []string `json:"debits,omitempty"`
	Credits []string `json:"credits,omitempty"`
	// Ports are those whose outside systems it would have asked, each as ledger/port.
	Ports []string `json:"ports,omitempty"`
}

// Unjudged returns nil unless this is a dry run that has taken something for granted. One that would not commit names only a
// port, or a ledger on which it has peeked at a hidden balance.
func (o *Outcome) Unjudged() *Unjudged {
	named := map[string][]string{}
	for _, mark := range o.marks() {
		named[mark.Mode] = append(named[mark.Mode], mark.Key)
	}
	delete(named, request.OutsideHold)
	delete(named, wire.ActedBy)
	if len(named) == 0 {
		return nil
	}
	of := func(mode string) []string { return slices.Compact(slices.Sorted(slices.Values(named[mode]))) }
	return &Unjudged{Debits: of(request.UnjudgedDebit), Credits: of(request.UnjudgedCredit), Ports: of(request.UnjudgedPort)}
}

// marks returns what the root has put before the spans of the trace. No damage can come before that.
func (o *Outcome) marks() []*wire.PlannedHold {
	if first := o.FirstSpan(); request.IsMarks(first) {
		return first.Holds
	}
	return nil
}
