package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
<<<<<<< main
	"harbourline.example/calltree/internal/protocol/limits"
||||||| base
=======
>>>>>>> theirs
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
<<<<<<< main
	return l.holds.IsCommittedBalance(h.owner(), key) && h.isHidden(key)
||||||| base
	reads := func(signer string) bool { return l.members[signer] != nil && l.mayRead(signer, key) }
	return l.holds.IsCommittedBalance(h.owner(), key) && !slices.ContainsFunc(t.Signers, reads)
=======
	reads := func(signer string) bool { return l.signerMayRead(t, signer, key) }
	return l.holds.IsCommittedBalance(h.owner(), key) && !slices.ContainsFunc(t.Signers, reads)
>>>>>>> theirs
}

<<<<<<< main
// isHidden reports whether none of the tree's signers may read a key.
func (h *host) isHidden(key string) bool {
	reads := func(signer string) bool { return h.ledger.members[signer] != nil && h.ledger.mayRead(signer, key) }
	return !slices.ContainsFunc(h.Signers(), reads)
}

// assume refuses a debit if the root could not say that it was not judged. It lets a credit pass unsaid, since nearly every
// payment has one, and only an overflow could fail it.
||||||| base
=======
// hugeCredit is half of a balance's range. A credit up to it fits any balance below it. A larger one is as doubtful as a debit.
const hugeCredit = 1 << 62

>>>>>>> theirs
func (h *host) assume(key string, amount int64) hold.Verdict {
<<<<<<< main
	switch p := h.segment.presence; {
	case h.segment.rootHas(rule.HiddenNotJudged):
		p.UnjudgedDebit, p.UnjudgedCredit = p.UnjudgedDebit || amount < 0, p.UnjudgedCredit || amount > 0
	case amount < 0:
		h.reject(contract.Conflict, reason.RootTooOld, h.ledger.name, p.Tree.Root)
	}
||||||| base
	p := h.segment.presence
	p.UnjudgedDebit, p.UnjudgedCredit = p.UnjudgedDebit || amount < 0, p.UnjudgedCredit || amount > 0
=======
	p := h.segment.presence
	p.UnjudgedDebit, p.UnjudgedCredit = p.UnjudgedDebit || amount < 0, p.UnjudgedCredit || amount > 0
	p.UnjudgedHuge = p.UnjudgedHuge || amount > 0 && h.owner().Assumed(key) > hugeCredit-amount
>>>>>>> theirs
	return h.ledger.holds.Assume(h.owner(), h.at, key, amount)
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

// rehearsal is the outcome of a dry run that has met no fault. Earlier clients take the status "rehearsed" as proof of funds, so
// one with an unjudged debit, huge credit or port is stated as a refusal, which [request.ReadUnjudged] undoes. The code is the
// one that they know for a debit that cannot be judged yet, and the pause keeps them from retrying.
func (l *Ledger) rehearsal(p *presence) *wire.Outcome {
	outcome := &wire.Outcome{Status: wire.Status_STATUS_REHEARSED, Result: p.Attempt.Value, Trace: l.rehearsalTrace(p)}
	isDebit := func(mark *wire.PlannedHold) bool { return mark.Mode == request.UnjudgedDebit }
	if slices.ContainsFunc(p.Attempt.Unjudged, isDebit) || p.UnjudgedHuge || len(p.orderMarks()) > 0 {
		outcome.Status, outcome.Fault = wire.Status_STATUS_REFUSED, l.fault(contract.Conflict, reason.NotJudged)
		outcome.Fault.RetryAfterMs = max(p.Attempt.ExpiresMs-l.clock.TimeMs, 0)
	}
	return outcome
}

// rehearsalTrace is the trace of a dry run that would commit, after a span that says what was not judged, if anything.
func (l *Ledger) rehearsalTrace(p *presence) []byte {
	p.noteUnjudged(l.name, p.UnjudgedDebit, p.UnjudgedCredit)
	return p.markTrace(slices.Concat(p.Attempt.Unjudged, p.orderMarks()), p.Trace)
}

// markTrace puts before a root's trace a span that has only some marks, if there are any.
func (p *presence) markTrace(marks []*wire.PlannedHold, trace []byte) []byte {
	if len(marks) == 0 {
		return trace
	}
<<<<<<< main
	caveat := &wire.Span{Method: p.Attempt.Method, Holds: p.Attempt.Unjudged}
	if l.has(rule.UnjudgedDrawn) { // A program that does not know this span then shows it as the root's last call.
		caveat.Path, caveat.Method = []byte{limits.FanOut}, "NOT JUDGED: the real call may still be rejected"
	}
	return append(encode(&wire.Trace{Spans: []*wire.Span{caveat}}), p.Trace...)
||||||| base
	return append(encode(&wire.Trace{Spans: []*wire.Span{{Method: p.Attempt.Method, Holds: p.Attempt.Unjudged}}}), p.Trace...)
=======
	return append(encode(&wire.Trace{Spans: []*wire.Span{{Method: p.Attempt.Method, Holds: marks}}}), trace...)
>>>>>>> theirs
}
