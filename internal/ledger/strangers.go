package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A ledger that joins later may know a founder or another ledger that never registers it. Such a stranger can neither accept its
// cut nor answer it. After a cut, the ledger cannot tell a stranger from a peer that greeted it in a lost block and is down.
// So its operators say which it is, by a proposal that `propose cut` drafts from the peer's own state.
//
// The stranger is not expelled, and the two get level as usual if it registers the ledger after all.

// mayBeStranger reports whether the ledger waits for a peer that it has never heard.
func (l *losses) mayBeStranger(p *peer) bool {
	if p == nil || p.Expelled || !l.has(rule.StrangersExcused) || !l.latecomer || !p.Restart.GetOwnCut() {
		return false
	}
	return !p.heardBefore() && p.Restart.Theirs == nil && !p.isStranger()
}

// heardBefore reports whether a batch came from the peer before their streams last restarted.
func (p *peer) heardBefore() bool {
	return slices.ContainsFunc(p.TakenRecords.GetEnds(), func(end uint64) bool { return end != stream.StartOf(end) })
}

func (p *peer) isStranger() bool { return p.Restart.GetStranger() }
