package ledger_test

import (
	"testing"

	"harbourline.example/calltree/wire"
)

func TestADraftThatWasTooOldToWithdrawNeverRuns(t *testing.T) {
	w := newIDWorld(t)
	id := w.ripeID(1)
	w.idle(10_000)
	joint := w.joint(id, "add f -1")
	if got := w.answerTo(w.inboxQuery("bob", withdrawing(joint))).Outcomes[0]; got.Status != wire.Status_STATUS_TOO_OLD {
		t.Fatal("bob is told", got)
	}
	w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{IdRetentionMs: idYearMs}}})
	w.idle(2000)
	w.send(joint, 1, wire.Status_STATUS_TOO_OLD)
	w.wantPaid(0)
}
