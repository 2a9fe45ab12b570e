package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// This is only for a later ledger that was founded before format 7. founders.go has today's rule.
//
// Its first proposal expels the founders that the others have, and it then trusts the rest.
// Until then it runs a founder's trees only on every other founder's word, in a deposit that says whom it has expelled.
// Fewer would not do, since those that speak first may all have been expelled.

// awaitsFirstProposal counts none that has been refused, since that has expelled nobody.
func (l *losses) awaitsFirstProposal() bool {
	return l.latecomer && l.charter.Enacted == l.charter.RefusedFirst && l.has(rule.FoundersVouched) &&
		!rule.FoundersNamed.In(l.config.Ledger.Format)
}

// unvouched reports whether a founder lacks that word. One of an earlier format makes no deposit, and vouches for none.
func (l *losses) unvouched(founder *peer) bool {
	if !l.awaitsFirstProposal() {
		return founder.Unnamed
	}
	isIt := func(e *ledgerpb.ExpelledPeer) bool { return e.Ledger == founder.Peer() }
	return slices.ContainsFunc(l.peers, func(other *peer) bool {
		return other != founder && (other.Deposit == nil || slices.ContainsFunc(other.Deposit.Expelled, isIt))
	})
}

// endVouching keeps a switch to format 7 that is the ledger's first proposal from letting in a founder that it has refused so
// far.
func (l *governance) endVouching() {
	for _, p := range l.peers {
		p.Unnamed = rule.FoundersNamed.In(l.nextFormat) && l.unvouched(p)
	}
}
