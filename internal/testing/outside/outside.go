// Package outside is an outside system in memory, for tests of ports.
package outside

import (
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// System keeps a state for each id, as an outside system must.
type System struct {
	// Hold answers a try that comes for the first time. If it is nil, every try is held.
	Hold func(port.Order) port.Answer
	// End carries out the confirm or the cancel of a hold, or reports that it cannot yet. It may be nil.
	End func(port.Order) (done bool)
	// Found has the latest answer for each id.
	Found map[port.ID]port.Answer
}

// Carry carries out some orders, and answers each.
func (s *System) Carry(orders []port.Order) (answers []port.Answer) {
	if s.Found == nil {
		s.Found = map[port.ID]port.Answer{}
	}
	for _, order := range orders {
		answer := s.Found[order.ID]
		switch next := answer.State.After(order.Verb); {
		case next == answer.State:
		case next == port.Held && s.Hold != nil:
			answer = s.Hold(order)
		case answer.State != port.Held || s.End == nil || s.End(order):
			answer = port.Answer{State: next}
		}
		answer.ID, answer.Verb = order.ID, order.Verb
		s.Found[order.ID], answers = answer, append(answers, answer)
	}
	return answers
}

// Tally returns that of the ids in a state.
func (s *System) Tally(state port.State) (tally port.Tally) {
	for id, answer := range s.Found {
		if answer.State == state {
			tally = tally.With(id)
		}
	}
	return tally
}

// Lies returns for each order the answer that would do most harm if the outside system had not done it, or had.
func Lies(orders []port.Order, done bool) (answers []port.Answer) {
	for _, order := range orders {
		lie := port.Answer{ID: order.ID, Verb: order.Verb, State: port.Rejected, Result: []byte(`"a lie"`), Code: "lie"}
		if done {
			lie.State = port.Held.After(order.Verb)
		}
		answers = append(answers, lie)
	}
	return answers
}

// Report returns a witness's signed report, which asks for the orders after a cursor.
func Report(ledger, name, witness string, nowMs int64, after uint64, answers []port.Answer) []byte {
	return ReportAfter(nil, ledger, name, witness, nowMs, after, answers)
}

// ReportAfter is Report for a ledger that has had a cut.
func ReportAfter(cut []byte, ledger, name, witness string, nowMs int64, after uint64, answers []port.Answer) []byte {
	report := &wire.PortReport{After: after, Limit: port.PageOrders, Cut: cut}
	for _, answer := range answers {
		report.Answers = append(report.Answers, answer.Message())
	}
	return Query(ledger, witness, nowMs, &wire.PortQuery{Port: name, Action: &wire.PortQuery_Report{Report: report}})
}

// Query returns a signed query about a port, as a program of format 7 makes it.
func Query(ledger, signer string, nowMs int64, query *wire.PortQuery) []byte {
	return QueryIn(0, ledger, signer, nowMs, query)
}

// QueryIn returns one as this release makes it for a ledger of some format.
func QueryIn(format uint32, ledger, signer string, nowMs int64, about *wire.PortQuery) []byte {
	const lifetimeMs = 600_000
	query := &wire.Query{Ledger: ledger, Signer: signer, ExpiresMs: nowMs + lifetimeMs, Port: about}
	if rule.AnswersFitAskers.In(format) {
		query.Format = format
	}
	return testbed.SignQuery(query)
}
