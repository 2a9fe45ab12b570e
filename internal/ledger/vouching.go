package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A ledger that joins later knows every founder from the genesis, even those that are now expelled. Its first proposal expels
// them too. Until then it runs a founder's trees only on every other founder's word, in a deposit that says whom it has expelled.
// Fewer would not do, since those that speak first may all have been expelled.

// awaitsFirstProposal counts none that has been refused, since that has expelled nobody.
func (l *Ledger) awaitsFirstProposal() bool {
	return l.latecomer && l.charter.Enacted == l.charter.RefusedFirst && l.has(rule.FoundersVouched)
}

// unvouched reports whether a founder lacks that word. One of an earlier format makes no deposit, and vouches for none.
func (l *Ledger) unvouched(founder *peer) bool {
	if !l.awaitsFirstProposal() {
		return false
	}
	isIt := func(e *ledgerpb.ExpelledPeer) bool { return e.Ledger == founder.Peer() }
	return slices.ContainsFunc(l.peers, func(other *peer) bool {
		return other != founder && (other.Deposit == nil || slices.ContainsFunc(other.Deposit.Expelled, isIt))
	})
}
