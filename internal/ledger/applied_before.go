package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A ledger never runs a call that its first state lists as applied. It tells each root of those (carried_out.go), but a root
// forgets the list, or never reads it, if its operators have ended the wait without this ledger.

// checkApplied returns why a tree must not run here, or nil.
func (l *strand) checkApplied(t *ledgerpb.Tree) *wire.Fault {
	if l.predecessor.cuts == 0 || t.Root == l.name || !l.weighsPaidCalls() {
		return nil
	}
	var fault *wire.Fault
	dateMs, dated := request.IDDate(t.Id)
	switch untilMs := l.appliedUntilMs(t.Root); {
	case l.store.Get(paidKey("", t.Root, t.Signers[0], t.Id)) != nil:
		fault = l.fault(contract.Unavailable, reason.AppliedBefore, l.name)
	case dated && dateMs <= untilMs && dateMs <= l.openedMs(): // A later time would bar new ids.
		fault = l.fault(contract.Unavailable, reason.PeerMayHavePaid, l.name)
	default:
		return nil
	}
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}
