package ledger

import (
	"bytes"
	"encoding/hex"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A cut may lose the block that rejected a call, or withdrew it, or gave a meaning to the version that it binds. Anyone who has
// the signed bytes could then have it run. So a call names its root's latest cut, and starts under no other. The cut is no part
// of the intent, so a call that is signed afresh still finds the outcome that its id has.

func (l *losses) namesOtherCut(call *request.Call) bool { return !bytes.Equal(call.Cut, l.signedCut) }

// hasStanding reports whether recall would answer a call from what is known of its id, whatever its attempt. A refusal does not
// stand, since it invites another attempt.
func (l *ids) hasStanding(call *request.Call) bool {
	if call.DryRun {
		return false
	}
	used := l.lookUpOrBarred(call.Signers[0], call.Id)
	switch {
	case l.isUnlisted(call.Id, used):
		return true
	case used == nil:
		return l.tooOld(call)
	}
	return !l.isOf(used, call) || used.outcome.Status != wire.Status_STATUS_REFUSED
}

// refuseOtherCut leaves no trace in the state or the history, so the id stays as it was. Programs from before calls named
// cuts must be able to read it. They would take a new code for a rejection, and would retry a repeat for ever.
func (l *losses) refuseOtherCut(call *request.Call) *wire.Outcome {
	outcome := unstarted(call, wire.Status_STATUS_REFUSED)
	outcome.Fault, outcome.Repeated = l.otherCut(contract.Conflict, call), false
	outcome.Nonce, outcome.DryRun = call.Nonce, call.DryRun
	return outcome
}

func (l *losses) otherCut(code string, call *request.Call) *wire.Fault {
	return l.fault(code, reason.OtherCut, l.name, hex.EncodeToString(call.Cut))
}
