package sim

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

func (w *world) onOutcome(n *node, outcome *wire.Outcome) {
	c := w.byID[outcome.Id]
	switch {
	case c == nil:
		return // An impostor's.
	case outcome.Status == wire.Status_STATUS_TOO_OLD:
		w.tally["too old"]++
		if c.final = true; n.clockMs() < c.signed.ExpiresMs {
			w.violate(OneOutcome, "%s is too old before it has expired", c.id)
		}
	case int(outcome.Attempt) <= len(c.outcomes):
		w.tally["repeated outcomes"]++
		first := c.outcomes[outcome.Attempt-1]
		if outcome.Status != first.Status || !bytes.Equal(outcome.Result, first.Result) ||
			outcome.Fault.GetCode() != first.Fault.GetCode() {
			w.violate(OneOutcome, "%s had the outcome %v, and then %v", c.id, first, outcome)
		}
	default:
		c.outcomes, c.decidedMs = append(c.outcomes, outcome), w.nowMs
		w.onDecision(c, outcome)
	}
}

func (w *world) onDecision(c *call, outcome *wire.Outcome) {
	code := outcome.Fault.GetCode()
	w.tally[outcome.Status.String()+" "+code]++
	a := c.attemptAt(outcome.StartedMs)
	if a != nil {
		w.end(a)
		w.checkInTime(a, outcome)
	}
	switch {
	case outcome.Status == wire.Status_STATUS_COMMITTED:
		w.onCommit(a, outcome)
	case code == contract.Unavailable && w.quiet():
		w.violate(Suspicion, "%s was refused because of %s, which is only slow", c.id, outcome.Fault.Ledger)
	case code == contract.Conflict && outcome.Fault.Method == "" && w.quiet():
		w.checkWound(a)
	case code == contract.Failed && !a.races(mayConflict) && !a.crashes():
		w.violate(Branches, "%v failed for no reason: %s", a, outcome.Fault.Reason)
	case (code == contract.Insufficient || code == contract.Invalid || code == contract.NotFound) && !c.signed.DryRun:
		w.checkRejection(a, a.segments[digits(outcome.Fault.Path)])
	}
	if c.final = outcome.Status != wire.Status_STATUS_REFUSED; !c.final {
		w.after(w.between(1, 50<<min(len(c.sent), 7)), func() { w.submit(c) })
	}
}

func (w *world) end(a *attempt) {
	a.decided = true
	w.running = slices.DeleteFunc(w.running, func(other *attempt) bool { return other == a })
}

func (w *world) onCommit(a *attempt, outcome *wire.Outcome) {
	if a.final || a.signed.DryRun {
		w.violate(OneOutcome, "%v committed after a final outcome, or as a dry run", a)
	}
	if a.races(losesUpdate) {
		w.violate(Branches, "%v committed, though two of its branches race", a)
	}
	w.checkResult(a, a.scripts[""], outcome.Result)
	a.committed = true
	w.committed = append(w.committed, a)
}

func digits(path []byte) string {
	text := make([]byte, len(path))
	for i, child := range path {
		text[i] = '0' + child
	}
	return string(text)
}

func (w *world) checkInTime(a *attempt, outcome *wire.Outcome) {
	switch {
	case outcome.Status == wire.Status_STATUS_REFUSED:
	case outcome.DecidedMs > a.deadlineMs:
		w.violate(Deadline, "%v became final %d ms after its deadline", a, outcome.DecidedMs-a.deadlineMs)
	case a.leaseEnd != 0 && a.root.before.Logical >= a.leaseEnd:
		w.violate(Lease, "%v became final after its lease", a)
	}
}

// checkWound demands an older call that could have wounded a tree. One that has ended still waits, on the ledgers that
// have not heard.
func (w *world) checkWound(a *attempt) {
	couldWound := func(c *call) bool {
		return c != a.call && c.priority != 0 && c.priority <= a.priority && (!c.final || w.nowMs-c.decidedMs < 2*w.worstDelayMs())
	}
	if a.priority != 0 && !slices.ContainsFunc(w.calls, couldWound) {
		w.violate(Seniority, "%v was wounded, though its call is the oldest", a)
	}
}

func (a *attempt) crashes() bool {
	for _, s := range a.segments {
		if s.does(panics) {
			return true
		}
	}
	return false
}
