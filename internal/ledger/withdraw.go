package ledger

import (
	"encoding/base64"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Any signer of a call can withdraw it until it is decided. An id belongs to its submitter, and anyone can make up a draft
// that names another member as that. So a withdrawal does not use up the id. It bars only the id together with the intent,
// which includes the signers, and it shows nothing of any other call with that id. An attempt that comes later is told of the
// withdrawal and leaves no memo, so the id stays free for corrected terms.
//
// A withdrawal is kept for good, as an id is, so that the promise rests on no clock.

const withdrawnPrefix = "#w/"

func withdrawnKey(call *request.Call) string {
	hash := identity.Hash("calltree withdrawal", []byte(call.Id), call.Intent[:])
	return withdrawnPrefix + base64.RawURLEncoding.EncodeToString(hash[:])
}

// withdrawal returns who withdrew a call and at which height, as an outcome, or nil. An id that is higher than all of its
// submitter's withdrawn ones needs no search.
func (l *Ledger) withdrawal(call *request.Call) *wire.Outcome {
	if higherID(call.Id, l.party(call.Signers[0]).GetHighestWithdrawn()) && higherID(call.Id, l.retention.HighestWithdrawn) {
		return nil
	}
	if call.DryRun && l.format() >= 4 { // Consent to a rehearsal ends with the draft.
		call = &request.Call{Call: &wire.Call{Id: call.Id, Method: call.Method, Args: call.Args, Signers: call.Signers}}
		call.Intent = request.Intent(call.Call)
	}
	if stored := l.store.Get(withdrawnKey(call)); stored != nil {
		return decodeStored(stored, &wire.Outcome{})
	}
	return nil
}

// isWithdrawn reports whether an attempt is of a withdrawn call that has no final outcome of its own.
func (l *Ledger) isWithdrawn(call *request.Call) bool {
	if call.DryRun || l.format() < 4 || l.withdrawal(call) == nil {
		return false
	}
	used := l.lookUp(call.Signers[0], call.Id)
	return used == nil || !used.isOf(call) || !request.Over(used.outcome)
}

// withdraw answers with the outcome that stands afterwards, which no later one can replace.
func (l *Ledger) withdraw(member string, draft sharedDraft) *wire.Answer {
	call, submitter := draft.call, draft.call.Signers[0]
	stranger := l.members[submitter] == nil && l.party(submitter) == nil
	if stranger && l.format() < 4 {
		return &wire.Answer{Fault: l.fault(contract.Unauthorized, reason.NotAMember, submitter)}
	}
	if before := l.standing(call); !request.Over(before.outcome) {
		// There is no end to the drafts that a member can make up. None of them can begin to run while disks are full.
		if l.format() >= 4 && l.meter.disksFull && before.running == nil && l.store.Get(draftPrefix+draft.digest) == nil {
			return &wire.Answer{Fault: l.overloaded(reason.DisksFull, l.name)}
		}
		fault := l.fault(request.Withdrawn, reason.Withdrawn, member)
		fault.Method = call.Method
		l.store.Set(withdrawnKey(call), encode(&wire.Outcome{Fault: fault, Height: l.chain.Height, DecidedMs: l.clock.TimeMs}))
		highest := &l.retention.HighestWithdrawn // Made-up names must not each take a party, which is kept in memory.
		if !stranger {
			highest = &l.enrolParty(strings.Clone(submitter)).HighestWithdrawn
		}
		if higherID(call.Id, *highest) {
			*highest = strings.Clone(call.Id)
		}
		if before.running != nil {
			l.abort(before.running, fault, nil)
		}
	}
	return &wire.Answer{Outcomes: []*wire.Outcome{l.wholeOutcome(l.standing(call))}}
}

// standing returns what is known of one call. Another call with its id counts for nothing, so that nobody learns of that.
func (l *Ledger) standing(call *request.Call) *usedID {
	l.meter.spent += 2 * operationSteps
	used := l.lookUp(call.Signers[0], call.Id)
	if used != nil && used.isOf(call) {
		used.outcome.Signers, used.outcome.Intent, used.outcome.Method = call.Signers, call.Intent[:], call.Method
	} else {
		used = nil
	}
	switch withdrawal := l.withdrawal(call); {
	case used != nil && (withdrawal == nil || request.Over(used.outcome)):
		return used
	case withdrawal != nil:
		outcome := unstarted(call, wire.Status_STATUS_REJECTED)
		outcome.Fault, outcome.Height, outcome.DecidedMs = withdrawal.Fault, withdrawal.Height, withdrawal.DecidedMs
		return &usedID{outcome: outcome}
	case l.tooOld(call):
		return &usedID{outcome: l.declareTooOld(call)}
	}
	return &usedID{outcome: unstarted(call, wire.Status_STATUS_UNKNOWN)}
}
