package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A member's program may be older than its ledger, and refuses a certified answer with a field that it does not know.

// askersFormat is the format of the program that has made a query. Those from before the rule state none.
func askersFormat(query *request.Query) uint32 {
	return max(query.Format, uint32(rule.AnswersFitAskers)-1)
}

// fitTo leaves out of an answer what its asker cannot read. Only those about ports and drafts, and heads, have gained fields.
func (l *shared) fitTo(query *request.Query, answer *wire.Answer) *wire.Answer {
	if l.has(rule.PairsHidden) && query.Format == 0 && len(l.delegates[query.Signer]) == 0 {
		for n, draft := range answer.Inbox.GetDrafts() {
			hidePairs(draft, query.Signer, request.Over(answer.Outcomes[n]))
		}
	}
	if answer.Port == nil && answer.SetBackFromMs == nil || !l.has(rule.AnswersFitAskers) {
		return answer
	}
	return released.Without(askersFormat(query), answer)
}

// hidePairs is for an asker that states no format and has no delegates. A program of format 6 cannot read a second key, and one
// of format 7 needs it only to submit the draft. So a pair is shown only once it is whole and the asker has signed, and until
// then its party is shown as one that has yet to sign. An ended draft shows one of the two keys.
func hidePairs(draft *wire.SharedDraft, asker string, ended bool) {
	own := slices.Index(decodeStored(draft.Call, &wire.Call{}).Signers, asker)
	hasSigned := own >= 0 && len(draft.Signatures[own].GetSignature()) > 0
	for n, signature := range draft.Signatures {
		draft.Rehearsal[n] = draft.Rehearsal[n].First()
		switch second := signature.GetSecond(); {
		case second == nil:
		case ended:
			draft.Signatures[n] = signature.First()
		case second.SizeVT() == 0 || !hasSigned:
			draft.Signatures[n] = &wire.Signature{}
		}
	}
}

// overreaches reports whether an audit vouches for more than was checked. After a cut, an open order's id may have been
// confirmed for another deal, of the lost blocks, and an earlier witness does not look for that. The cut ends that order's tree,
// so its cancel either ends it too, or makes it a split for the operators to repair.
func (l witnessing) overreaches(r portReport) bool {
	return l.has(rule.AnswersFitAskers) && !rule.PaidCallsWait.In(askersFormat(r.query)) &&
		r.query.Port.GetReport().Audit.Reconciles && !r.book.IsAccountedFor() && r.book.HasOrdersInDoubt()
}
