package sim

import (
	"bytes"
	"cmp"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (w *world) onOutcome(outcome *wire.Outcome) {
	c := w.byID[outcome.Id]
	switch {
	case c == nil:
		return // An impostor's.
	case outcome.Status == wire.Status_STATUS_TOO_OLD:
		w.tally["too old"]++
		c.final = true
		if !w.mayBeTooOld(c) {
			w.violate(OneOutcome, "%s is too old before its time", c.id)
		}
	case int(outcome.Attempt) <= len(c.outcomes):
		w.tally["repeated outcomes"]++
		first := c.outcomes[outcome.Attempt-1]
		same := outcome.Brief || bytes.Equal(outcome.Result, first.Result) && outcome.Fault.GetCode() == first.Fault.GetCode()
		if outcome.Status != first.Status || outcome.Height != first.Height || !same {
			w.violate(OneOutcome, "%s had the outcome %v, and then %v", c.id, first, outcome)
		}
	default:
		c.outcomes, c.decidedMs = append(c.outcomes, outcome), w.nowMs
		w.onDecision(c, outcome)
	}
}

func (w *world) mayBeTooOld(c *call) bool {
	return c.datedMs != 0 && w.nowMs+w.aheadMs >= c.datedMs+limits.IDGraceMs
}

// noteAge is told when an attempt started, once or more.
func (w *world) noteAge(c *call, startedMs int64) {
	if c.crowded && rule.CrowdsRetryLast.In(c.root.before.Format) {
		c.renewedMs, c.renewedAtMs = startedMs, w.nowMs
	}
	if c.retried {
		w.noteRetry(c, startedMs)
	}
	c.priority, c.crowded, c.retried = cmp.Or(c.priority, startedMs), false, false
}

func (w *world) onDecision(c *call, outcome *wire.Outcome) {
	code := outcome.Fault.GetCode()
	w.noteAge(c, outcome.StartedMs)
	cause := reason.Cause(outcome.Fault.GetCause())
	c.crowded, c.retried = code == contract.Overloaded || cause == reason.Guessed, !c.signed.DryRun
	if cause == reason.FundsDepend || cause == reason.OrderDepends && rule.UncertainTurnsEnd.In(c.root.before.Format) {
		c.renewedMs, c.renewedAtMs = outcome.DecidedMs, w.nowMs
	}
	if outcome.Fault.GetCause() == string(reason.Guessed) {
		w.tally["refusals after a guess"]++
	}
	w.tally[outcome.Status.String()+" "+code]++
	a := c.attemptAt(outcome.StartedMs)
	w.noteMiss(a, outcome)
	if a != nil {
		w.end(a)
		w.checkInTime(a, outcome)
		if cause == reason.CannotTakeTurns {
			w.switchForTurns(a)
		}
	} else if first := c.mayRunAgain(); first != nil && outcome.Status == wire.Status_STATUS_REFUSED {
		w.end(first) // The tree that replaced it was refused before its method ran.
	}
	switch {
	case outcome.Status == wire.Status_STATUS_COMMITTED:
		w.onCommit(a, outcome)
	case c.exposed:
	case code == contract.Unavailable && w.switchToRun(outcome.Fault):
		c.lostAge, c.lostAtMs, c.priority = w.eldestMs(c), w.nowMs, 0 // After this code a retry has a new age.
	case code == contract.Unauthorized && outcome.Fault.Cause == string(reason.DraftEnded):
		// No id here is both rehearsed and called, so a draft can end only by growing too old.
		if !c.signed.DryRun || len(c.signed.Signers) == 1 || !w.mayBeTooOld(c) {
			w.violate(Trust, "%s was rejected, though it rehearses no joint draft that has ended: %v", c.id, outcome.Fault)
		}
	case code == contract.Unauthorized && (w.nodes[0].dismissedMs == 0 || !slices.Contains(c.signed.Signers, dismissed)):
		w.violate(Trust, "%s was rejected, though all its signers are members: %v", c.id, outcome.Fault)
	case code == contract.Unavailable && w.quiet() && (!w.faulty || !slices.Contains(outcome.Fault.Details, w.rogue.Name)):
		w.violate(Suspicion, "%s was refused because of %s, which is only slow", c.id, outcome.Fault.Ledger)
	case code == contract.Conflict && outcome.Fault.Cause == string(reason.Wounded) && w.quiet() && !w.faulty:
		w.checkWound(a)
	case code == contract.Failed && !a.races(mayConflict) && !a.crashes():
		w.violate(Branches, "%v failed for no reason: %s", a, reason.Text(outcome.Fault))
	case (code == contract.Insufficient || code == contract.Invalid || code == contract.NotFound) && !c.signed.DryRun:
		w.checkRejection(a, a.segments[c.top.path+digits(outcome.Fault.Path)])
	}
	c.final = outcome.Status != wire.Status_STATUS_REFUSED || c.exposed && len(c.sent) == exposedAttempts
	if !c.final {
		w.after(w.between(1, 50<<min(len(c.sent), 7)), func() { w.submit(c) })
	}
}

func (w *world) end(a *attempt) {
	a.decided, a.endedMs = true, w.nowMs
	w.running = slices.DeleteFunc(w.running, func(other *attempt) bool { return other == a })
}

func (w *world) onCommit(a *attempt, outcome *wire.Outcome) {
	if a.final || a.signed.DryRun {
		w.violate(OneOutcome, "%v committed after a final outcome, or as a dry run", a)
	}
	if a.races(losesUpdate) {
		w.violate(Branches, "%v committed, though two of its branches race", a)
	}
	w.checkResult(a, a.top, outcome.Result)
	w.checkOrdersNamed(a, outcome)
	a.committed = true
	if a.exposed {
		w.tally["commits through the rogue"]++
	}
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
	case outcome.Status == wire.Status_STATUS_COMMITTED && a.leased() && a.root.before.HorizonMs >= a.leaseEndMs():
		w.violate(Lease, "%v became final after its lease", a)
	}
}

// checkWound demands a call that could have wounded a tree: an older one, or one that has borrowed such an age. One that has
// ended still waits, on the ledgers that have not heard.
func (w *world) checkWound(a *attempt) {
	older := func(c *call) bool {
		if c.lostAge != 0 && c.lostAge <= a.youngestMs() && w.nowMs-c.lostAtMs < 2*w.worstDelayMs() {
			return true
		}
		return c.priority != 0 && w.eldestMs(c) <= a.youngestMs()
	}
	couldWound := func(c *call) bool {
		senior := older(c) || w.hasBorrowed(c, a.youngestMs())
		return c != a.call && senior && (!c.final || w.nowMs-c.decidedMs < 2*w.worstDelayMs())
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
