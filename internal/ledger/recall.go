package ledger

import (
	"bytes"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// usedID is what the ledger knows of an id. It comes from a running tree, a memo or a stub.
type usedID struct {
	outcome *wire.Outcome
	running *presence
	memo    *memo
	stub    *stub
	// unlisted is set if the outcome only says that the id may have committed in a lost block.
	unlisted bool
}

// lookUp returns nil for an id that is new or forgotten.
func (l *ids) lookUp(submitter, id string) *usedID {
	key := idKey(submitter, id)
	if p := l.running.Get(key); p != nil {
		l.inTurn()
		l.turnTo(p)
		return &usedID{running: p, outcome: &wire.Outcome{
			Status: wire.Status_STATUS_RUNNING, Signers: p.Tree.Signers, Id: id, Intent: p.Attempt.Intent,
			Method: p.Attempt.Method, Attempt: p.Attempt.Number, StartedMs: p.Tree.StartedMs, Firing: p.Attempt.Firing,
		}}
	}
	if unprecedented(l.party(submitter), id) {
		return nil
	}
	used := new(usedID)
	used.memo = l.readMemo(key)
	if used.memo == nil {
		used.stub = l.readStub(submitter, id)
	}
	switch {
	case used.memo != nil:
		used.outcome = memoOutcome(used.memo.Memo)
		used.outcome.ExpiresMs = used.memo.ExpiresMs
	case used.stub != nil:
		used.outcome = &wire.Outcome{
			Signers: []string{submitter}, Id: id, Status: used.stub.status, Height: used.stub.height, Attempt: used.stub.attempt,
			Brief: true,
		}
	default:
		return nil
	}
	used.outcome.Repeated = true
	if used.outcome.Status == wire.Status_STATUS_COMMITTED {
		l.noteApplied(key, used.outcome)
		l.noteMissed(key, used.outcome)
	}
	return used
}

// isOf reports whether a call is the one that has used an id.
func (l *ids) isOf(used *usedID, call *request.Call) bool {
	return used.hasIntent(call.Intent[:]) || l.mayBeLostCall(used, call)
}

func (u *usedID) hasIntent(intent []byte) bool {
	if u.stub != nil {
		return u.stub.isOf(intent)
	}
	return bytes.Equal(u.outcome.Intent, intent)
}

// mayBeLostCall reports whether an id is that of a lost call, and a call's signers are among that one's.
// Nothing else is known of it, and calling it another call would let it be withdrawn, and paid again.
func (l *ids) mayBeLostCall(used *usedID, call *request.Call) bool {
	return l.isLostCall(used) && !slices.ContainsFunc(call.Signers, func(signer string) bool { return !l.hasSigned(signer, used) })
}

// isLostCall reports whether an id is that of a split deal, whose call this ledger has lost or forgotten.
func (l *ids) isLostCall(used *usedID) bool {
	return l.has(rule.LostIDsMatch) && len(used.outcome.DroppedBy) > 0 && used.hasIntent(nil)
}

func (l *ids) maySee(member string, used *usedID) bool {
	return l.members[member].GetAuditor() || l.hasSigned(member, used)
}

func (l *ids) hasSigned(member string, used *usedID) bool {
	return slices.Contains(request.Audience(used.outcome), member) ||
		used.stub != nil && slices.Contains(used.stub.cosigners, l.party(member).GetNumber())
}

func (l *ids) allMaySee(members []string, used *usedID) bool {
	return !slices.ContainsFunc(members, func(member string) bool { return !l.maySee(member, used) })
}

// recall answers an attempt from what is remembered of its id, or reports that it is fresh. A retry then gets the age
// of the attempt before, unless that met an outage, and the latest expiry of any.
func (l *strand) recall(call *request.Call, next *ledgerpb.Memo) (fresh bool) {
	used := l.lookUpOrBarred(call.Signers[0], call.Id)
	if used == nil && !l.tooOld(call) && !l.isUnlisted(call.Id, nil) {
		return true
	}
	l.inTurn()
	switch veiled := l.veilFor(call, used); {
	case used == nil, l.isUnlisted(call.Id, used):
		l.emitOutcome(l.declareTooOld(call))
		return false
	case veiled != nil && (!l.isOf(used, call) || !used.isRetriedBy(call)):
		l.emitOutcome(veiled)
		return false
	case !l.isOf(used, call):
		l.emitClash(call, used)
		return false
	case used.running != nil:
		used.running.Attempt.ExpiresMs = max(used.running.Attempt.ExpiresMs, call.ExpiresMs)
		return false
	}
	key, outcome, last := idKey(call.Signers[0], call.Id), used.outcome, used.memo
	retry := used.isRetriedBy(call)
	outcome.ExpiresMs = max(outcome.ExpiresMs, call.ExpiresMs)
	if used.stub != nil || l.mayBeLostCall(used, call) {
		outcome.Signers, outcome.Intent, outcome.Method = call.Signers, call.Intent[:], call.Method
		if retry {
			// The stub becomes a memo again, so that it cannot outlive the outcome of the retry.
			leaf := encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})
			last = &memo{Memo: &ledgerpb.Memo{Leaf: leaf, Priority: next.Priority}}
			l.store.Delete(stubKey(call.Signers[0], call.Id))
		}
	}
	if last != nil && call.ExpiresMs > last.ExpiresMs {
		l.prolong(key, last, call.ExpiresMs)
	}
	if !retry {
		if outcome.Status == wire.Status_STATUS_REFUSED {
			outcome.Nonce = call.Nonce
		}
		l.repeat(call, used)
		return false
	}
	l.succeed(key, outcome, last.Memo, next)
	return true
}

// succeed prepares the memo of a retry, from that of the attempt that was refused.
func (l *ids) succeed(key string, outcome *wire.Outcome, last, next *ledgerpb.Memo) {
	l.dropBulk(key, last)
	fresh, oldest := next.Priority, l.party(outcome.Signers[0]).GetOldestPriority()
	l.takeOver(outcome.Fault, last, next)
	if next.Priority < oldest && oldest < fresh { // A later one is from before the time was set back.
		next.Priority = fresh
	}
}

// takeOver gives a retry its age and its way of running.
func (l *ids) takeOver(refusal *wire.Fault, last, next *ledgerpb.Memo) {
	next.ExpiresMs, next.InTurn, next.OneByOne = last.ExpiresMs, last.InTurn, last.OneByOne
	// Calls that were refused in a crowd lose their age. They would otherwise overtake a waiting writer for as long as that backlog
	// drains, and new readers wait for both.
	switch code, crowds := refusal.GetCode(), l.has(rule.CrowdsRetryLast); {
	case code == contract.Unavailable, crowds && code == contract.Overloaded:
	case crowds && refusal.GetCause() == string(reason.Guessed):
		next.Priority = l.clock.TimeMs*1000 - 1 // A tree that is older than its start makes no guess.
	default:
		next.Priority = last.Priority
	}
}

// declareTooOld counts an id as forgotten from now on, so that it stays too old if the horizon goes back.
func (l *ids) declareTooOld(call *request.Call) *wire.Outcome {
	if dateMs, past := l.pastHorizon(call.Id); past && l.has(rule.TooOldStaysSo) {
		party := l.enrolParty(strings.Clone(call.Signers[0]))
		party.ForgottenMs = max(party.ForgottenMs, dateMs)
	}
	return unstarted(call, wire.Status_STATUS_TOO_OLD)
}

// unstarted is the outcome of a call that starts no tree. It decides nothing, so it is marked as a repeat.
func unstarted(call *request.Call, status wire.Status) *wire.Outcome {
	return &wire.Outcome{
		Signers: call.Signers, Id: call.Id, Intent: call.Intent[:], Method: call.Method, Attempt: call.Attempt, Status: status,
		ExpiresMs: call.ExpiresMs, Repeated: true,
	}
}

// brief returns an outcome without the parts that may be large.
func brief(o *wire.Outcome) *wire.Outcome {
	short := &wire.Outcome{
		Signers: o.Signers, Id: o.Id, Intent: o.Intent, Method: o.Method, Attempt: o.Attempt, Status: o.Status, Height: o.Height,
		Applied: o.Applied, Repeated: o.Repeated, ExpiresMs: o.ExpiresMs, ContractVersion: o.ContractVersion, Nonce: o.Nonce,
		Brief: true,
	}
	short.DroppedBy = o.DroppedBy
	if len(o.DroppedBy) > 0 {
		short.Standing = o.Standing
	}
	if o.Fault != nil {
		short.Fault = &wire.Fault{Code: o.Fault.Code, Ledger: o.Fault.Ledger, RetryAfterMs: o.Fault.RetryAfterMs}
	}
	return short
}

func (l *ids) idReused(call *request.Call) *wire.Fault {
	return &wire.Fault{
		Code: request.IDReused, Ledger: l.name, Cause: string(reason.IDReused), Details: []string{call.Signers[0], call.Id},
	}
}

func (l *ids) emitClash(call *request.Call, used *usedID) {
	outcome := unstarted(call, wire.Status_STATUS_REJECTED)
	outcome.Fault = l.idReused(call)
	if l.has(rule.NameClashesStop) && call.Method == l.name+"/"+request.MarkMethod && strings.HasSuffix(call.Id, request.MarkBegun) {
		outcome.Fault.Code = contract.Invalid
	}
	if l.allMaySee(call.Signers, used) && l.actorsSee(call, used.outcome.Method) {
		outcome.Standing = brief(used.outcome)
	}
	l.emitOutcome(outcome)
}

// status does not tell a call that the member may not see from one that does not exist.
func (l *queries) status(member string, call *wire.CallRef) *wire.Outcome {
	used := l.lookUpOrBarred(call.Submitter, call.Id)
	if used == nil || !l.maySee(member, used) {
		return &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN, Signers: []string{call.Submitter}, Id: call.Id}
	}
	if l.isUnlisted(call.Id, used) {
		return &wire.Outcome{Status: wire.Status_STATUS_TOO_OLD, Signers: used.outcome.Signers, Id: call.Id, Repeated: true}
	}
	if veiled := l.veil(used.outcome); veiled != nil {
		return veiled
	}
	if used.running != nil {
		used.outcome.Trace = l.traceSoFar(used.running)
	}
	return l.wholeOutcome(used)
}
