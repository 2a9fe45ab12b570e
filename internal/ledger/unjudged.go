package ledger

import (
	"cmp"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A dry run costs nothing, so fifty of them could measure any balance that they are judged against. It therefore takes for
// granted a change to a balance that none of its signers may read, and its outcome says on which ledgers it has done so. That
// word travels in the votes, since spans may be left out.

// mayNotJudge reports whether a key is a committed balance that this dry run must learn nothing about.
func (h *host) mayNotJudge(key string) bool {
	l, t := h.ledger, h.segment.presence.Tree
	if !t.DryRun || !rule.HiddenNotJudged.In(h.segment.Call.Format) && !l.has(rule.HiddenNeverJudged) {
		return false
	}
	return l.holds.IsCommittedBalance(h.owner(), key) && h.isHidden(key)
}

// isHidden reports whether none of the tree's signers may read a key.
func (h *host) isHidden(key string) bool {
	reads := func(signer string) bool { return h.ledger.signerMayRead(h.segment.presence.Tree, signer, key) }
	return !slices.ContainsFunc(h.Signers(), reads)
}

// ampleAmount is what a dry run finds when it peeks at a hidden balance. It covers any likely debit, and leaves room for sums.
const ampleAmount = 1 << 53

// peek returns a committed value. A contract peeks at a balance to choose its way, and a dry run's trace shows which way it
// went. So a hidden one is taken to be ample, as it is for a debit. A rejection may then rest on that, and says so.
func (h *host) peek(key string) hold.Value {
	if !h.ledger.has(rule.HiddenNotPeeked) || !h.mayNotJudge(key) {
		return h.ledger.store.Get(key)
	}
	h.noteAssumed(-ampleAmount)
	p := h.segment.presence
	p.Unasked = cmp.Or(p.Unasked, h.ledger.name)
	return hold.Balance(ampleAmount)
}

func (h *host) assume(key string, amount int64) hold.Verdict {
	h.noteAssumed(amount)
	return h.ledger.holds.Assume(h.owner(), h.at, key, amount)
}

// noteAssumed refuses a debit if the root could not say that it was not judged. It lets a credit pass unsaid, since nearly every
// payment has one, and only an overflow could fail it.
func (h *host) noteAssumed(amount int64) {
	switch p := h.segment.presence; {
	case h.segment.rootHas(rule.HiddenNotJudged):
		p.UnjudgedDebit, p.UnjudgedCredit = p.UnjudgedDebit || amount < 0, p.UnjudgedCredit || amount > 0
	case amount < 0:
		h.reject(contract.Conflict, reason.RootTooOld, h.ledger.name, p.Tree.Root)
	}
}

// noteUnjudged is for a root.
func (p *presence) noteUnjudged(ledger string, debit, credit bool) {
	note := func(mode string) {
		same := func(mark *wire.PlannedHold) bool { return mark.Key == ledger && mark.Mode == mode }
		if !slices.ContainsFunc(p.Attempt.Unjudged, same) {
			p.Attempt.Unjudged = append(p.Attempt.Unjudged, &wire.PlannedHold{Key: ledger, Mode: mode})
		}
	}
	if debit {
		note(request.UnjudgedDebit)
	}
	if credit {
		note(request.UnjudgedCredit)
	}
}

// rehearsalTrace is the trace of a dry run that would commit, after a span that says what was not judged, if anything.
func (l *tracer) rehearsalTrace(p *presence) []byte {
	p.noteUnjudged(l.name, p.UnjudgedDebit, p.UnjudgedCredit)
	marks := slices.Concat(p.Attempt.Unjudged, p.orderMarks())
	if len(marks) == 0 || !l.has(rule.UnjudgedDrawn) {
		return p.markTrace(marks, p.Trace)
	}
	// A program that does not know this span shows it as the root's last call.
	caveat := &wire.Span{Path: []byte{limits.FanOut}, Method: "NOT JUDGED: the real call may still be rejected", Holds: marks}
	return append(encode(&wire.Trace{Spans: []*wire.Span{caveat}}), p.Trace...)
}

// markTrace puts before a root's trace a span that has only some marks, if there are any.
func (p *presence) markTrace(marks []*wire.PlannedHold, trace []byte) []byte {
	if len(marks) == 0 {
		return trace
	}
	return append(encode(&wire.Trace{Spans: []*wire.Span{{Method: p.Attempt.Method, Holds: marks}}}), trace...)
}
