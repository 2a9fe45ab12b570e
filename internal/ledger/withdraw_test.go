package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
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

func TestAWithdrawnDraftNeitherRunsNorRehearsesNorUsesUpItsID(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	w.restarts = true
	withdrawn, rehearsal := w.joint("t", "add f 1"), w.joint("t", "add f 1")
	rehearsal.DryRun = true
	w.does("alice", withdrawing(withdrawn), "t#0 rejected withdrawn")
	for _, call := range []*wire.Call{withdrawn, rehearsal} {
		delete(w.outcomes, "t")
		w.submit(call)
		w.wantEnding("t", "t#1 rejected withdrawn")
	}
	w.submit(w.joint("t", "add f 10"))
	w.wantCommitted("t")
	w.submit(withdrawn)
	w.wantEnding("t", "rejected withdrawn")
	if got := w.balance("a", "f"); got != 10 {
		t.Errorf("the balance is %d", got)
	}
}

func TestACoSignerWithdrawsADraftWhoseSubmitterIsNoMember(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	call := w.joint("t", "put k v")
	w.setMember("a", &wire.Member{Name: "alice"})
	w.does("bob", withdrawing(call), "t#0 rejected withdrawn")
	w.setMember("a", &wire.Member{Name: "alice", PublicKey: oldKey})
	w.submit(call)
	w.wantEnding("t", "rejected withdrawn")
}

func TestACallWithACoSignerWhoIsNoMemberGetsNoOutcome(t *testing.T) {
	for format, want := range map[uint32]string{3: "rejected unauthorized", limits.Format: "nothing"} {
		w := newWorld(t, "", nil)
		w.upgrade(format)
		call := w.joint("t", "put k v")
		call.Signers = []string{"bob", "frank"}
		w.submit(call)
		if w.wantEnding("t", want); format == limits.Format {
			w.setMember("a", &wire.Member{Name: "frank", PublicKey: testbed.KeyOf("frank")})
			w.submit(call)
			w.wantCommitted("t")
		}
	}
}
