package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A tree joins the line for a lock only if, at that line's pace, it will have had its turn well before its deadline. It stays for
// as long as it may have had it at all. The margin keeps a line that slows a little from dropping trees that have waited.
//
// A tree that is turned away loses its age. Its retry would otherwise go to the front, wound the holder, and push out those that
// were promised a turn.

// refuseIfCrowded returns only if the wait that the run has just begun is worth beginning.
func (h *host) refuseIfCrowded() {
	l, w := h.ledger, h.newestWait()
	if !l.holds.MayJoin(w, l.leftMs(h.segment.presence)) {
		h.fail(crowded(l.fault(contract.Conflict, reason.Crowded, w.Key())))
	}
}

// crowded adds the longest hint that may pass between ledgers.
func crowded(fault *wire.Fault) *wire.Fault {
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// crowdedPauseMs is the root's own hint. The line is about half as long as the tree's time, and most of it has gone by then.
func crowdedPauseMs(t *ledgerpb.Tree) int64 { return min(allowedMs(t), limits.DefaultDeadlineMs) / 3 }

func isCrowded(fault *wire.Fault, format uint32) bool {
	return fault.GetCause() == string(reason.Crowded) && rule.LinesPaced.In(format)
}
