package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// recall answers an attempt from what is remembered of its id, or reports that it is fresh. A retry then gets the age
// of the attempt before, unless that met an outage, and the latest expiry of any.
func (l *Ledger) recall(call *request.Call, next *ledgerpb.Memo) (fresh bool) {
	key := idKey(call.Signers[0], call.Id)
	if p := l.running[key]; p != nil {
		p.Attempt.ExpiresMs = max(p.Attempt.ExpiresMs, call.ExpiresMs)
		if !bytes.Equal(p.Attempt.Intent, call.Intent[:]) {
			l.emitClash(call)
		}
		return false
	}
	memo, outcome := l.remembered(key)
	switch {
	case memo == nil && call.ExpiresMs <= l.retention.HorizonMs:
		l.emitOutcome(unstarted(call, wire.Status_STATUS_TOO_OLD))
		return false
	case memo == nil:
		return true
	case call.ExpiresMs > memo.ExpiresMs:
		memo.ExpiresMs, outcome.ExpiresMs = call.ExpiresMs, call.ExpiresMs
		l.remember(key, memo)
	}
	switch {
	case !bytes.Equal(outcome.Intent, call.Intent[:]):
		l.emitClash(call)
	case outcome.Status == wire.Status_STATUS_REFUSED && call.Attempt > outcome.Attempt:
		next.ExpiresMs = memo.ExpiresMs
		// An outage's backlog would otherwise overtake a waiting writer for as long as it drains, and new readers wait for both.
		if outcome.Fault.GetCode() != contract.Unavailable {
			next.Priority = memo.Priority
		}
		return true
	default:
		l.emitOutcome(outcome)
	}
	return false
}

func unstarted(call *request.Call, status wire.Status) *wire.Outcome {
	return &wire.Outcome{
		Signers: call.Signers, Id: call.Id, Intent: call.Intent[:], Method: call.Method, Attempt: call.Attempt, Status: status,
		ExpiresMs: call.ExpiresMs,
	}
}

func (l *Ledger) emitClash(call *request.Call) {
	outcome := unstarted(call, wire.Status_STATUS_REJECTED)
	outcome.Fault = l.fault(contract.Invalid, "%s has already used the id %s for another call", call.Signers[0], call.Id)
	l.emitOutcome(outcome)
}

// status does not tell a call that the member may not see from one that does not exist.
func (l *Ledger) status(member string, call *wire.CallRef) *wire.Outcome {
	key := idKey(call.Submitter, call.Id)
	var outcome *wire.Outcome
	if p := l.running[key]; p != nil {
		outcome = &wire.Outcome{
			Status: wire.Status_STATUS_RUNNING, Signers: p.Tree.Signers, Id: call.Id, Intent: p.Attempt.Intent,
			Method: p.Attempt.Method, Attempt: p.Attempt.Number, StartedMs: p.Tree.StartedMs, Trace: l.traceSoFar(p),
		}
	} else {
		_, outcome = l.remembered(key)
	}
	if outcome == nil || !l.members[member].Auditor && !slices.Contains(outcome.Signers, member) {
		return &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN, Signers: []string{call.Submitter}, Id: call.Id}
	}
	return outcome
}
