package ledger

import (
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
	reads := func(signer string) bool { return h.ledger.members[signer] != nil && h.ledger.mayRead(signer, key) }
	return !slices.ContainsFunc(h.Signers(), reads)
}

// assume refuses a debit if the root could not say that it was not judged. It lets a credit pass unsaid, since nearly every
// payment has one, and only an overflow could fail it.
func (h *host) assume(key string, amount int64) hold.Verdict {
	switch p := h.segment.presence; {
	case h.segment.rootHas(rule.HiddenNotJudged):
		p.UnjudgedDebit, p.UnjudgedCredit = p.UnjudgedDebit || amount < 0, p.UnjudgedCredit || amount > 0
	case amount < 0:
		h.reject(contract.Conflict, reason.RootTooOld, h.ledger.name, p.Tree.Root)
	}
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

// rehearsalTrace is the trace of a dry run that would commit, after a span that says what was not judged, if anything.
func (l *Ledger) rehearsalTrace(p *presence) []byte {
	p.noteUnjudged(l.name, p.UnjudgedDebit, p.UnjudgedCredit)
	if len(p.Attempt.Unjudged) == 0 {
		return p.Trace
	}
	caveat := &wire.Span{Method: p.Attempt.Method, Holds: p.Attempt.Unjudged}
	if l.has(rule.UnjudgedDrawn) { // A program that does not know this span then shows it as the root's last call.
		caveat.Path, caveat.Method = []byte{limits.FanOut}, "NOT JUDGED: the real call may still be rejected"
	}
	return append(encode(&wire.Trace{Spans: []*wire.Span{caveat}}), p.Trace...)
}
