package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A UUIDv7 is dated by its maker's clock, which may be ahead. So a date soon after a loss does not show that a call is new.
// It must also arrive at about that date, as a call does that has just been made. The first attempt settles this, and its
// memo carries the answer on. A lost call that is sent again and again would otherwise pass for new once its date had come.
//
// To hold up every id for the whole grace would be simpler, but would stop a ledger with a silent port for half an hour.

// mayBeOlder reports whether an id of this ledger's may have been made by a time, which is zero for none.
func (l *ids) mayBeOlder(submitter, id string, untilMs int64) bool {
	if byDate := mayBeFromBefore(id, untilMs); byDate || untilMs == 0 {
		return byDate
	}
	dateMs, _ := request.IDDate(id)
	if untilMs+limits.IDGraceMs < dateMs && dateMs <= l.clock.TimeMs+limits.IDGraceMs {
		return false
	}
	l.inTurn()
	key, seenMs := idKey(submitter, id), l.clock.TimeMs
	if memo := l.readMemo(key); memo != nil {
		last := memoOutcome(memo.Memo)
		return last.StartedMs <= untilMs || hasWaited(last)
	}
	if p := l.running.Get(key); p != nil {
		seenMs = p.Tree.StartedMs
	}
	return max(dateMs-seenMs, seenMs-dateMs) > limits.FreshIDMs
}

// hasWaited reports whether an attempt was refused because it may have been paid.
func hasWaited(o *wire.Outcome) bool {
	waits := []reason.Cause{reason.PortMayHavePaid, reason.PeerMayHavePaid, reason.PortMayBeLost}
	return slices.Contains(waits, reason.Cause(o.Fault.GetCause()))
}
