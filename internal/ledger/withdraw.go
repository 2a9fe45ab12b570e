package ledger

import (
	"cmp"
	"encoding/base64"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Any signer of a call can withdraw it until it is decided. An id belongs to its submitter, and anyone can make up a draft
// that names another member as that. So a withdrawal does not use up the id. It bars only the id together with the intent,
// which includes the signers, and it shows nothing of any other call with that id. An attempt that comes later is told of the
// withdrawal and leaves no memo, so the id stays free for corrected terms.
//
// A withdrawal is kept for good, as an id is, so that the promise rests on no clock.
//
// Whoever signs a draft also lets its other signers rehearse it, which tells them about that signer's state. That consent ends
// with the draft, however it ends.

const withdrawnPrefix = "#w/"

func withdrawnKey(call *request.Call) string {
	hash := identity.Hash("calltree withdrawal", []byte(call.Id), call.Intent[:])
	return withdrawnPrefix + base64.RawURLEncoding.EncodeToString(hash[:])
}

// withdrawal returns who withdrew a call and at which height, as an outcome, or nil. An id that is higher than all of its
// submitter's withdrawn ones needs no search.
func (l *ids) withdrawal(call *request.Call) *wire.Outcome {
	if higherID(call.Id, l.party(call.Signers[0]).GetHighestWithdrawn()) && higherID(call.Id, l.retention.HighestWithdrawn) {
		return l.barredByCut(call)
	}
	if call.DryRun && l.has(rule.WithdrawalsStand) {
		call = realCall(call)
	}
	if stored := l.store.Get(withdrawnKey(call)); stored != nil {
		return decodeStored(stored, &wire.Outcome{})
	}
	return l.barredByCut(call)
}

// realCall returns the call that a dry run tries out, as far as is needed to look that up.
func realCall(dry *request.Call) *request.Call {
	call := &wire.Call{
		Version: dry.Version, Id: dry.Id, Method: dry.Method, Args: dry.Args, Signers: dry.Signers, ExpiresMs: dry.ExpiresMs,
	}
	return &request.Call{Call: call, Intent: request.Intent(call)}
}

// outlivesDraft reports whether a call rehearses a joint draft that has ended. A dry run with a sealing key was signed as such,
// and not along with a draft, so it runs whatever has become of its id.
func (l *ids) outlivesDraft(call *request.Call) bool {
	ofDraft := call.DryRun && len(call.Signers) > 1 && len(call.SealingKey) == 0
	return ofDraft && l.has(rule.WithdrawalsStand) && request.Over(l.standing(realCall(call)).outcome)
}

// isWithdrawn reports whether an attempt is of a withdrawn call that has no final outcome of its own.
func (l *ids) isWithdrawn(call *request.Call) bool {
	if call.DryRun || !l.has(rule.WithdrawalsStand) || l.withdrawal(call) == nil {
		return false
	}
	used := l.lookUp(call.Signers[0], call.Id)
	return (used == nil || !l.isOf(used, call) || !request.Over(used.outcome)) && !l.isUnlisted(call.Id, used)
}

// isStranger reports whether a name may be made up.
func (l *ids) isStranger(name string) bool { return l.members[name] == nil && l.party(name) == nil }

// TakenWhileClosed reports whether a ledger that is closed after a cut takes a query. Only a cut of format 6 left it any.
func TakenWhileClosed(format uint32, cut *wire.CutState, query *request.Query) bool {
	return rule.ClosedWithdraws.In(format) && !cut.GetUnconfirmed() && query.GetInbox().GetWithdraw() != nil
}

// withdraw answers with the outcome that stands afterwards, which no later one can replace.
func (l *inbox) withdraw(member string, draft sharedDraft) *wire.Answer {
	call, submitter := draft.call, draft.call.Signers[0]
	stranger := l.isStranger(submitter)
	if stranger && !l.has(rule.WithdrawalsStand) {
		return &wire.Answer{Fault: l.fault(contract.Unauthorized, reason.NotAMember, submitter)}
	}
	before, closed := l.standing(call), l.closed() && l.has(rule.ClosedWithdraws)
	open := !request.Over(before.outcome) || before.unlisted // A later cut may end that period.
	// After a rejection, the note bars dry runs. A call that may have committed gets none, since that would stand once its id is
	// forgotten.
	if open || l.has(rule.WithdrawalsStand) && before.outcome.Status == wire.Status_STATUS_REJECTED && l.withdrawal(call) == nil {
		// There is no end to the drafts that a member can make up, or have had rejected. None can begin to run while disks are full.
		if l.has(rule.WithdrawalsStand) && l.meter.disksFull && before.running == nil && l.store.Get(draftPrefix+draft.digest) == nil {
			return &wire.Answer{Fault: l.overloaded(reason.DisksFull, l.name)}
		}
		if fault := l.noteWithdrawal(member, call, before.outcome, stranger); open && before.running != nil && !closed {
			l.abort(before.running, fault, nil)
		}
	}
	// A note is no rejection while a peer may yet show that a lost block committed the call.
	if closed && (open || l.isWithdrawn(call)) {
		return &wire.Answer{Fault: l.retryLater(reason.WithdrawalNoted)}
	}
	return &wire.Answer{Outcomes: []*wire.Outcome{l.wholeOutcome(l.standing(call))}}
}

// noteWithdrawal keeps an earlier rejection in the note, which outlasts the id's memo.
func (l *ids) noteWithdrawal(member string, call *request.Call, before *wire.Outcome, stranger bool) *wire.Fault {
	fault := l.fault(request.Withdrawn, reason.Withdrawn, member)
	fault.Method = call.Method
	note := &wire.Outcome{Fault: fault, Height: l.chain.Height, DecidedMs: l.clock.TimeMs}
	if before.Status == wire.Status_STATUS_REJECTED && l.has(rule.RejectionsKept) {
		note.Standing = &wire.Outcome{Fault: before.Fault, Height: before.Height, DecidedMs: before.DecidedMs, Brief: before.Brief}
		if l.has(rule.AttemptsKept) {
			note.Standing.Attempt = before.Attempt
		}
	}
	l.store.Set(withdrawnKey(call), encode(note))
	l.noteOutcome()
	highest := &l.retention.HighestWithdrawn // Made-up names must not each take a party, which is kept in memory.
	if !stranger {
		highest = &l.enrolParty(strings.Clone(call.Signers[0])).HighestWithdrawn
	}
	if higherID(call.Id, *highest) {
		*highest = strings.Clone(call.Id)
	}
	return fault
}

// standing returns what is known of one call. Another call with its id counts for nothing, so that nobody learns of that.
func (l *ids) standing(call *request.Call) *usedID {
	l.meter.spent += 2 * operationSteps
	used := l.lookUp(call.Signers[0], call.Id)
	if l.isUnlisted(call.Id, used) {
		return &usedID{outcome: l.unlistedOutcome(call), unlisted: true}
	}
	if veiled := l.veilFor(call, used); veiled != nil {
		return &usedID{outcome: veiled, unlisted: true}
	}
	// A peer of format 5 may have named only the submitter of a lost commit.
	if used != nil && l.isLostCall(used) && len(used.outcome.Signers) == 1 && !l.isOf(used, call) {
		return &usedID{outcome: unstarted(call, wire.Status_STATUS_TOO_OLD)}
	}
	if used != nil && l.isOf(used, call) {
		used.outcome.Signers, used.outcome.Intent, used.outcome.Method = call.Signers, call.Intent[:], call.Method
	} else {
		used = nil
	}
	switch withdrawal := l.withdrawal(call); {
	case used != nil && (withdrawal == nil || request.Over(used.outcome)):
		return used
	case used == nil && l.barMayHideCommit(call, withdrawal):
		return &usedID{outcome: unstarted(call, wire.Status_STATUS_TOO_OLD)}
	case withdrawal != nil:
		outcome, first := unstarted(call, wire.Status_STATUS_REJECTED), cmp.Or(withdrawal.Standing, withdrawal)
		outcome.Fault, outcome.Height, outcome.DecidedMs, outcome.Brief = first.Fault, first.Height, first.DecidedMs, first.Brief
		outcome.Attempt = cmp.Or(first.Attempt, call.Attempt)
		return &usedID{outcome: outcome}
	case l.has(rule.WithdrawalsStand) && l.isStranger(call.Signers[0]):
		// Declaring the id too old would take a party. Without one, the horizon has made the ledger forget none of its ids.
		if l.mayHaveRun(call) {
			return &usedID{outcome: unstarted(call, wire.Status_STATUS_TOO_OLD)}
		}
	case l.tooOld(call):
		return &usedID{outcome: l.declareTooOld(call)}
	}
	return &usedID{outcome: unstarted(call, wire.Status_STATUS_UNKNOWN)}
}

// passesItsLane reports whether a query is a withdrawal that is answered at once. It is in a race with a call in another
// member's lane, so it must not wait behind its own member's work. Delegates are counted apart, so that none can use up the
// member's share.
func (l *queries) passesItsLane(r *pendingRequest) bool {
	query := r.query
	if query.GetInbox().GetWithdraw() == nil || !l.has(rule.WithdrawalsGoFirst) || l.requested[r.key(query.Signer)] {
		return false
	}
	share := query.Share()
	if r.Delegated {
		share += "/delegated"
	}
	return l.delegateChanges.count(l.chain.Height, share) <= limits.PromptWithdrawals
}
