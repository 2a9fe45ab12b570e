package judge

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/promises/record"
	"harbourline.example/calltree/wire"
)

// Honest validators share the driver's clock, so a ledger's time may lag it, but has no cause to lead it.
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
			j.checkSend(call, send)
			j.checkFinality(call, send)
		}
	}
	for _, c := range j.commits {
		started, decided := time.UnixMilli(c.outcome.StartedMs), time.UnixMilli(c.outcome.DecidedMs)
		if decided.Sub(started) > c.Deadline {
			j.fail(Timely, "%s committed after %v, with a deadline of %v", c.Name(), decided.Sub(started), c.Deadline)
		}
		if c.sent.Sub(started) > maxBehind || decided.Sub(c.saved) > maxAhead {
			j.fail(Timely, "%s started %v after it was sent, and was decided %v before it was saved",
				c.Name(), started.Sub(c.sent), c.saved.Sub(decided))
		}
	}
}

func (j *judge) checkSend(call *record.Call, send *record.Send) {
	switch {
	case send.Outcome != nil && !answers(send.Outcome, call):
		j.fail(Certified, "%s was given another call's outcome: %v", call.Name(), send.Outcome)
	case send.Outcome == nil && (send.Verdict == record.Accepted || send.Verdict == record.Rejected):
		j.fail(Certified, "%s was %s without a certificate: %s", call.Name(), send.Verdict, send.Reason)
	case send.Outcome != nil && send.Verdict != record.Unknown && verdicts[send.Outcome.Status] != send.Verdict:
		j.fail(Certified, "%s was %s on the strength of %v", call.Name(), send.Verdict, send.Outcome)
	}
	switch send.Verdict {
	case record.Accepted:
		j.checkAccepted(call, send)
	case record.Rejected:
		if !j.justified(call, send) {
			j.fail(Grounded, "%s had no cause to be rejected: %s", call.Name(), send.Reason)
		}
	case record.Refused:
		if !slices.Contains(retryable, send.Code) || call.Plan.Calm {
			j.fail(Answered, "%s should not have been refused: %s", call.Name(), send.Reason)
		}
	default:
		if !send.Abandoned {
			j.fail(Answered, "%s got no outcome: %s", call.Name(), send.Reason)
		}
	}
}

func (j *judge) checkAccepted(call *record.Call, send *record.Send) {
	if call.Plan.Doom != "" {
		j.fail(Atomic, "%s was accepted, though a part of it fails as %s", call.Name(), call.Plan.Doom)
	}
	if call.DryRun != (send.Outcome.GetStatus() == wire.Status_STATUS_REHEARSED) {
		j.fail(Atomic, "%s, with dry run %t, ended as %v", call.Name(), call.DryRun, send.Outcome.GetStatus())
	}
	if result := string(send.Outcome.GetResult()); call.Plan.Result != "" && !sameJSON(result, call.Plan.Result) {
		j.fail(Grounded, "%s returned %s, not %s", call.Name(), result, call.Plan.Result)
	}
	if send.Applied.IsZero() && !send.Abandoned && !call.DryRun {
		j.fail(Atomic, "%s was saved, but never applied", call.Name())
	}
}

func (j *judge) justified(call *record.Call, send *record.Send) bool {
	switch send.Code {
	case call.Plan.Doom:
		return true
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

// checkFinality checks that a commit or a rejection is what every later submission hears, and that no other is final.
func (j *judge) checkFinality(call *record.Call, final *record.Send) {
	if !isFinal(final.Outcome) || call.DryRun {
		return
	}
	for _, other := range call.Sends {
		bound := isFinal(other.Outcome) || other.Outcome != nil && other.Sent.After(final.Saved)
		if bound && !sameDecision(final.Outcome, other.Outcome) {
			j.fail(Once, "%s ended as both %v and %v", call.Name(), final.Outcome, other.Outcome)
		}
	}
}

func isFinal(outcome *wire.Outcome) bool {
	return outcome.GetStatus() == wire.Status_STATUS_COMMITTED || outcome.GetStatus() == wire.Status_STATUS_REJECTED
}

func sameDecision(a, b *wire.Outcome) bool {
	return a.Status == b.Status && a.Fault.GetCode() == b.Fault.GetCode() && bytes.Equal(a.Result, b.Result) &&
		(a.Status != wire.Status_STATUS_COMMITTED || a.Attempt == b.Attempt && a.Height == b.Height)
}
