package ledger

import (
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// No peer hears of a rejection or a withdrawal, so only a member's receipt outlasts the loss of its block. A cut lists the calls
// that such receipts show, and the ledger treats those as withdrawn. It reads them from its handovers and stores nothing, so a
// later cut bars them too, however far back it goes.

func (l *Ledger) loadBarredCalls() {
	if l.charter.Cuts == 0 {
		return
	}
	l.barredCalls = map[cut.Call]*wire.Header{}
	for _, handover := range l.charter.Handovers {
		header := decodeStored(handover.Header, &wire.Header{})
		for _, call := range cut.BarredCalls(header.Cut) {
			if rule.RejectionsBarred.In(header.Format()) && l.barredCalls[call] == nil {
				l.barredCalls[call] = header
			}
		}
	}
}

// barredByCut returns what stands in for the note of a withdrawal, or nil.
func (l *Ledger) barredByCut(call *request.Call) *wire.Outcome {
	if len(l.barredCalls) == 0 {
		return nil
	}
	if call.DryRun {
		call = realCall(call)
	}
	header := l.barredCalls[cut.CallOf(call.Id, call.Intent[:])]
	if header == nil {
		return nil
	}
	fault := l.fault(request.Withdrawn, reason.RejectedBeforeCut, l.name)
	fault.Method = call.Method
	return &wire.Outcome{Fault: fault, Height: header.Height, DecidedMs: header.TimeMs}
}

// barMayHideCommit is for an id of which nothing is remembered. Its call may have committed between the cut that lost its
// rejection and the one that bars it.
func (l *Ledger) barMayHideCommit(call *request.Call, withdrawal *wire.Outcome) bool {
	if withdrawal.GetFault().GetCause() != string(reason.RejectedBeforeCut) {
		return false
	}
	_, forgettable := l.forgettable(call.Id)
	return forgettable && l.mayBeForgotten(call.Signers[0], call.Id)
}
