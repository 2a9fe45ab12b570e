package ledger

import (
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

// fitTo leaves out of an answer what its asker cannot read. Only those about ports have gained fields.
func (l *shared) fitTo(query *request.Query, answer *wire.Answer) *wire.Answer {
	if answer.Port == nil || !l.has(rule.AnswersFitAskers) {
		return answer
	}
	return released.Without(askersFormat(query), answer)
}

// overreaches reports whether an audit vouches for more than was checked. After a cut, an open order's id may have been
// confirmed for another deal, of the lost blocks, and an earlier witness does not look for that. The cut ends that order's tree,
// so its cancel either ends it too, or makes it a split for the operators to repair.
func (l witnessing) overreaches(r portReport) bool {
	return l.has(rule.AnswersFitAskers) && !rule.PaidCallsWait.In(askersFormat(r.query)) &&
		r.query.Port.GetReport().Audit.Reconciles && !r.book.IsAccountedFor() && r.book.HasOrdersInDoubt()
}
