package judge

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// Beyond the record's slack, a ledger's time may lag the driver's clock, but has no cause to lead it.
const (
	maxAhead  = 20 * time.Millisecond
	maxBehind = 2 * time.Second
)

var (
	retryable = []string{"conflict", "deadline", "unavailable", "overloaded"}
	verdicts  = map[wire.Status]record.Verdict{
		wire.Status_STATUS_COMMITTED: record.Accepted,
		wire.Status_STATUS_REHEARSED: record.Accepted,
		wire.Status_STATUS_REJECTED:  record.Rejected,
		wire.Status_STATUS_REFUSED:   record.Refused,
	}
)

func (j *judge) checkOutcomes() {
	for _, call := range j.Calls {
		for _, send := range call.Sends {
			if send.Relay == "" {
				j.checkSend(call, send)
			}
			j.checkFinality(call, send)
		}
	}
	for _, c := range j.commits {
		started, decided := time.UnixMilli(c.outcome.StartedMs), time.UnixMilli(c.outcome.DecidedMs)
		if decided.Sub(started) > c.Deadline {
			j.fail(record.Timely, "%s committed after %v, with a deadline of %v", c.Name(), decided.Sub(started), c.Deadline)
		}
		if c.sent.Sub(started) > maxBehind || c.decided.After(c.saved) {
			j.fail(record.Timely, "%s started %v after it was sent, and was decided %v before it was saved",
				c.Name(), started.Sub(c.sent), c.saved.Sub(decided))
		}
	}
}

func (j *judge) checkSend(call *record.Call, send *record.Send) {
	switch {
	case send.Outcome != nil && !answers(send.Outcome, call):
		j.fail(record.Certified, "%s was given another call's outcome: %v", call.Name(), send.Outcome)
	case send.Outcome == nil && (send.Verdict == record.Accepted || send.Verdict == record.Rejected):
		j.fail(record.Certified, "%s was %s without a certificate: %s", call.Name(), send.Verdict, send.Reason)
	case send.Outcome != nil && send.Verdict != record.Unknown && verdicts[send.Outcome.Status] != send.Verdict:
		j.fail(record.Certified, "%s was %s on the strength of %v", call.Name(), send.Verdict, send.Outcome)
	}
	switch send.Verdict {
	case record.Accepted:
		j.checkAccepted(call, send)
	case record.Rejected:
		if !j.justified(call, send) {
			j.fail(record.Grounded, "%s had no cause to be rejected: %s", call.Name(), send.Reason)
		}
	case record.Refused:
		if !slices.Contains(retryable, send.Code) || call.Plan.Calm {
			j.fail(record.Answered, "%s should not have been refused: %s", call.Name(), send.Reason)
		}
	default:
		forgotten := send.Outcome.GetStatus() == wire.Status_STATUS_TOO_OLD && (call.Plan.Doom == "too_old" || j.expired(call, send))
		if !forgotten && !send.Abandoned {
			j.fail(record.Answered, "%s got no outcome: %s", call.Name(), send.Reason)
		}
	}
}

func (j *judge) checkAccepted(call *record.Call, send *record.Send) {
	if call.Plan.Doom != "" {
		j.fail(record.Atomic, "%s was accepted, though a part of it fails as %s", call.Name(), call.Plan.Doom)
	}
	if call.DryRun != (send.Outcome.GetStatus() == wire.Status_STATUS_REHEARSED) {
		j.fail(record.Atomic, "%s, with dry run %t, ended as %v", call.Name(), call.DryRun, send.Outcome.GetStatus())
	}
	if result := string(send.Outcome.GetResult()); call.Plan.Result != "" && !sameJSON(result, call.Plan.Result) {
		j.fail(record.Grounded, "%s returned %s, not %s", call.Name(), result, call.Plan.Result)
	}
	if send.Applied.IsZero() && !send.Abandoned && !call.DryRun {
		j.fail(record.Atomic, "%s was saved, but never applied", call.Name())
	}
}

func (j *judge) justified(call *record.Call, send *record.Send) bool {
	switch send.Code {
	case call.Plan.Doom:
		return !call.Plan.Impostor || send.Outcome.GetStanding().GetStatus() == wire.Status_STATUS_COMMITTED
	case withdrawnCode:
		return call.Withdrawal != nil && call.Withdrawal.Sent.Before(send.Saved)
	case "expired":
		return j.expired(call, send)
	case record.Shunned:
		return j.mayHaveSeen(call, send)
	case "not_found":
		return j.hadFired(call, send)
	case "insufficient":
		return j.mayHaveBeenShort(call, send)
	case "not_owner":
		for key := range call.Plan.Writes {
			if rival := j.writers[key]; rival != nil && rival.Call != call && !rival.undecidedAt(send.Saved) {
				return true
			}
		}
	}
	return false
}

func (j *judge) expired(call *record.Call, send *record.Send) bool {
	return !call.Expires.IsZero() && send.Saved.Add(maxAhead+j.Slack).After(call.Expires)
}

// checkFinality checks that a commit or a rejection is what every later submission hears, and that no other is final.
func (j *judge) checkFinality(call *record.Call, final *record.Send) {
	if !isFinal(final.Outcome) || call.DryRun {
		return
	}
	for _, other := range call.Sends {
		bound := isFinal(other.Outcome) || isDecision(other.Outcome) && other.Sent.After(final.Saved)
		if bound && !sameDecision(final.Outcome, other.Outcome) {
			j.fail(record.Once, "%s ended as both %v and %v", call.Name(), final.Outcome, other.Outcome)
		}
	}
}

// isDecision is false of "too old to tell", which decides nothing.
func isDecision(outcome *wire.Outcome) bool {
	return outcome != nil && outcome.Status != wire.Status_STATUS_TOO_OLD
}

func isFinal(outcome *wire.Outcome) bool {
	return outcome.GetStatus() == wire.Status_STATUS_COMMITTED || outcome.GetStatus() == wire.Status_STATUS_REJECTED
}

func sameDecision(a, b *wire.Outcome) bool {
	return a.Status == b.Status && a.Fault.GetCode() == b.Fault.GetCode() && bytes.Equal(a.Result, b.Result) &&
		(a.Status != wire.Status_STATUS_COMMITTED || a.Attempt == b.Attempt && a.Height == b.Height)
}
