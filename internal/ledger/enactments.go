package ledger

import (
	"cmp"
	"fmt"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// The record of governance is in the state, and not in the history. So no operator's retention deletes it, and an auditor does
// not read every deal in order to find it.

// recordEnactment follows the count of a decree that has been enacted.
func (l *governance) recordEnactment(decree *request.Decree, subjects []string) {
	if !l.has(rule.EnactmentsKept) {
		return
	}
	set := l.charter.Validators
	record := &wire.Enactment{
		Number: l.charter.Enacted - 1, Epoch: set.Epoch, Height: l.chain.Height, TimeMs: l.clock.TimeMs,
		Digest: decree.Digest[:], Subjects: subjects, Proposal: decodeStored(decree.Raw, &wire.Decree{}).Proposal,
	}
	for seat, validator := range set.Validators {
		for _, claim := range decree.Claims {
			if set.ApprovingSeat(claim.Signature.PublicKey) == seat {
				approval := &wire.SeatApproval{Validator: validator.Name, Signature: claim.Signature, ByNodeKey: !validator.HasApprover()}
				record.Approvals = append(record.Approvals, approval)
			}
		}
	}
	l.store.Set(fmt.Sprintf("%s%016x", request.EnactedPrefix, record.Number), encode(record))
}

// listEnactments answers with the next records, oldest first.
func (l *queries) listEnactments(member string, asked *wire.ListQuery) *wire.Answer {
	listing := appendField(appendField(nil, member), asked.Prefix)
	after, ok := l.openCursor(asked.Cursor, listing)
	if !ok {
		return &wire.Answer{Fault: l.fault(contract.Invalid, reason.BadListCursor)}
	}
	answer, end, room, full := &wire.Answer{Page: new(wire.ListPage)}, l.endOfPage(), limits.ListPageBytes, false
	l.store.Scan(request.EnactedPrefix, after, func(key string, stored []byte) bool {
		l.meter.spent += operationSteps + len(stored)/replayedBytesPerStep
		record := decodeStored(stored, &wire.Enactment{})
		if !l.members[member].GetAuditor() {
			record.Proposal = nil
		}
		answer.Enactments, room, after = append(answer.Enactments, record), room-len(stored), key
		full = l.meter.spent >= end || room <= 0 || len(answer.Enactments) == cmp.Or(int(asked.Limit), limits.ListPageKeys)
		return !full
	})
	if full {
		answer.Page.Cursor = l.sealCursor(after, listing)
	}
	return answer
}
