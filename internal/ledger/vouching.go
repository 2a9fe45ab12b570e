package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A ledger that joins later knows every founder from the genesis, even those that are now expelled. Its first proposal expels
// them too. Until then it runs a founder's trees only on the word of another founder, whose deposit says whom it has expelled.

// unvouched reports whether a founder lacks that word. One of an earlier format makes no deposit, and vouches for all.
func (l *Ledger) unvouched(founder *peer) bool {
	if !l.latecomer || l.charter.Enacted > 0 || len(l.peers) == 1 || !l.has(rule.FoundersVouched) {
		return false
	}
	isIt := func(e *ledgerpb.ExpelledPeer) bool { return e.Ledger == founder.Peer() }
	trusting, expelling := 0, 0
	for _, other := range l.peers {
		switch {
		case other == founder || l.unheard(other):
		case slices.ContainsFunc(other.Deposit.GetExpelled(), isIt):
			expelling++
		case other.Deposit != nil || !other.has(rule.DepositsKept):
			trusting++
		}
	}
	return trusting < max(expelling, 1)
}
