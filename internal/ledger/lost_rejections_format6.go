package ledger

import (
	"cmp"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// This file is only for what cuts of format 6 have barred, which stays so. Today's rule is in signed_cut.go.
//
// Such a cut lists the calls that members' receipts showed rejected or withdrawn in lost blocks, and the ledger treats those as
// withdrawn. It reads them from its handovers and stores nothing, so a later cut bars them too, however far back it goes. A call
// that was rejected also keeps its id, so that its status is final.

func (l *losses) loadBarredCalls() {
	if l.charter.Cuts == 0 {
		return
	}
	l.barredCalls, l.barredIDs = map[cut.Call]*wire.Header{}, map[cut.ID]*wire.Header{}
	for _, handover := range l.charter.Handovers {
		header := decodeStored(handover.Header, &wire.Header{})
		for _, call := range cut.BarredCalls(header.Cut) {
			if rule.RejectionsBarred.In(header.Format()) && l.barredCalls[call] == nil {
				l.barredCalls[call], l.barredIDs[call.ID()] = header, cmp.Or(l.barredIDs[call.ID()], header)
			}
		}
	}
}

// barredByCut returns what stands in for the note of a withdrawal, or nil.
func (l *losses) barredByCut(call *request.Call) *wire.Outcome {
	if len(l.barredCalls) == 0 {
		return nil
	}
	if call.DryRun {
		call = realCall(call)
	}
	header := cmp.Or(
		l.barredCalls[cut.RejectionOf(call.Signers[0], call.Id, call.Intent[:])], l.barredCalls[cut.CallOf(call.Id, call.Intent[:])])
	if header == nil {
		return nil
	}
	fault := l.fault(request.Withdrawn, reason.RejectedBeforeCut, l.name)
	fault.Method = call.Method
	return &wire.Outcome{Fault: fault, Height: header.Height, DecidedMs: header.TimeMs}
}

// lookUpOrBarred is lookUp for a member's request. It also knows the id of a rejection that a cut has lost and bars, unless
// something else has used that id, or may have.
func (l *ids) lookUpOrBarred(submitter, id string) *usedID {
	if used := l.lookUp(submitter, id); used != nil || len(l.barredIDs) == 0 {
		return used
	}
	header := l.barredIDs[cut.IDOf(submitter, id)]
	if header == nil || l.mayBeForgotten(submitter, id) || l.mayBeUnlisted(id) || l.usedByPredecessor(submitter, id) {
		return nil
	}
	return &usedID{outcome: &wire.Outcome{
		Signers: []string{submitter}, Id: id, Status: wire.Status_STATUS_REJECTED, Height: header.Height, DecidedMs: header.TimeMs,
		Repeated: true, Fault: l.fault(request.Withdrawn, reason.RejectedBeforeCut, l.name),
	}}
}

// barMayHideCommit is for an id of which nothing is remembered. Its call may have committed between the cut that lost its
// rejection and the one that bars it.
func (l *ids) barMayHideCommit(call *request.Call, withdrawal *wire.Outcome) bool {
	if withdrawal.GetFault().GetCause() != string(reason.RejectedBeforeCut) {
		return false
	}
	_, forgettable := l.forgettable(call.Id)
	return forgettable && l.mayBeForgotten(call.Signers[0], call.Id)
}
