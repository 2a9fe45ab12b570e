package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A UUIDv7 is dated by its maker's clock, which may be ahead. So no deal commits an order through a port before the date of its
// id, give or take PaidAheadMs. An id that is dated later than that after the ledger has started again was then paid by no port.
// A timer that a deal sets may pay at once, so a ledger with a port holds that deal back too.
//
// To hold up every id for as long as a clock may be ahead would stop a ledger with a silent port for half an hour.
//
// Lost blocks may also have been of an earlier format, and a peer may have applied a call that used no port. So an id from
// soon after a loss must also arrive at about its date, as a call does that has just been made. The first attempt settles this,
// and its memo carries the answer on.

// whyTooEarly returns the refusal that must take the place of a tree's commit, or nil.
func (l *ids) whyTooEarly(p *presence) *wire.Fault {
	mayPay := len(p.Asks)+len(p.Attempt.Orders) > 0 || len(l.ports) > 0 && slices.ContainsFunc(p.events, isScheduling)
	if !mayPay || p.Tree.DryRun || !l.has(rule.NonePaidEarly) {
		return nil
	}
	dateMs, dated := request.IDDate(p.Tree.Id)
	aheadMs := dateMs - l.clock.TimeMs
	if !dated || aheadMs <= limits.PaidAheadMs {
		return nil
	}
	fault := l.fault(contract.Unavailable, reason.IDAhead, l.name, aheadMs)
	fault.RetryAfterMs = min(aheadMs, limits.IDGraceMs)
	return fault
}

// resumedKey is like openedKey, for the first block after the latest loss that has had the time read.
const resumedKey = "#resumed"

func (l *state) noteResumed() { l.noteSinceLoss(resumedKey, l.clock.TimeMs) }

// lostUntilMs is a time by which every call that lost blocks may have paid is dated. It is for a ledger that is open.
func (l *state) lostUntilMs() int64 {
	if !l.weighsPaidCalls() {
		return l.clock.TimeMs
	}
	return max(l.clock.TimeMs, min(l.sinceLoss(resumedKey), l.clock.TimeMs)+limits.PaidAheadMs)
}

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
	waits := []reason.Cause{reason.PortMayHavePaid, reason.PeerMayHavePaid, reason.PortMayBeLost, reason.PortIsLost}
	return slices.Contains(waits, reason.Cause(o.Fault.GetCause()))
}
