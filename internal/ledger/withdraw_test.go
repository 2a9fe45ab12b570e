package ledger_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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

func TestAnOldDraftOfAMadeUpSubmitterTakesNoParty(t *testing.T) {
	w := newIDWorld(t)
	draft := w.joint(w.ripeID(1), "add f -1")
	w.idle(10_000)
	draft.Signers[0] = "made-up"
	lookUp := &wire.InboxQuery{Action: &wire.InboxQuery_LookUp{LookUp: testbed.Encode(draft)}}
	for _, action := range []*wire.InboxQuery{lookUp, withdrawing(draft)} {
		w.answerTo(w.inboxQuery("bob", action))
		if strings.Contains(string(w.ledger("a").Checkpoint().Saved), "made-up") {
			t.Fatal("the name is kept in memory")
		}
	}
	w.does("bob", lookUp, draft.Id+"#0 rejected withdrawn")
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

// asDryRun returns a call's dry run. One that was signed as such has a sealing key, which the rehearsal of a draft cannot have.
func asDryRun(call *wire.Call, sealed bool) *wire.Call {
	call = proto.CloneOf(call)
	if call.DryRun = true; sealed {
		call.SealingKey = bytes.Repeat([]byte{9}, limits.SealingKeyBytes)
	}
	return call
}

func (w *world) wantDryRun(call *wire.Call, want string) {
	w.t.Helper()
	delete(w.outcomes, call.Id)
	w.submit(call)
	w.wantEnding(call.Id, want)
}

func TestConsentToARehearsalEndsWithTheDraft(t *testing.T) {
	for script, runs := range map[string]string{"add f 1": "rehearsed", "add f -5": "rejected insufficient"} {
		for format, ended := range map[uint32]string{3: runs, limits.Format: "rejected unauthorized"} {
			w := newWorld(t, "a f 0", nil)
			w.upgrade(format)
			call := w.joint("t", script)
			w.wantDryRun(asDryRun(call, false), runs)
			w.submit(call)
			w.wantDryRun(asDryRun(call, false), ended)
			w.wantDryRun(asDryRun(call, true), runs)
			w.wantDryRun(asDryRun(w.joint("t", "add f 2"), false), "rehearsed") // Other terms learn nothing of the id.
		}
	}
}

func TestADraftThatIsTooOldToWithdrawIsNotRehearsed(t *testing.T) {
	w := newIDWorld(t)
	id := w.ripeID(1)
	w.idle(10_000)
	w.wantDryRun(asDryRun(w.joint(id, "add f -1"), false), "rejected unauthorized")
}

func TestARefusedDraftCanStillBeRehearsed(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	call := w.joint("t", "call b [ add f 1 ]")
	w.cut["a>b"] = true
	w.submit(call)
	w.pass(12_000)
	w.wantEnding("t", "refused")
	w.cut["a>b"] = false
	w.pass(2000)
	w.submit(asDryRun(call, false))
	w.settle()
	w.wantEnding("t", "rehearsed")
}

func TestAWithdrawalAfterARejectionBarsEveryDryRun(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	w.restarts = true
	call := w.joint("t", "add f -5")
	w.submit(call)
	for _, member := range []string{"bob", "alice"} {
		w.does(member, withdrawing(call), "t#1 rejected insufficient")
		w.wantDryRun(asDryRun(call, false), "rejected withdrawn at a: bob")
		w.wantDryRun(asDryRun(call, true), "rejected withdrawn at a: bob")
	}
	w.submit(call)
	w.wantEnding("t", "rejected insufficient")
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

func TestARejectionThatIsWithdrawnStaysAsItWasOnceItsIDIsForgotten(t *testing.T) {
	w := newIDWorld(t)
	call := w.joint(w.ripeID(1), "reject declined")
	w.send(call, 1, wire.Status_STATUS_REJECTED)
	first := w.outcomes[call.Id]
	w.answerTo(w.inboxQuery("bob", withdrawing(call)))
	w.idle(200_000)
	w.send(w.joint(call.Id, "say other"), 1, wire.Status_STATUS_TOO_OLD)
	w.send(call, 2, wire.Status_STATUS_REJECTED)
	for _, got := range []*wire.Outcome{w.outcomes[call.Id], w.answerTo(w.inboxQuery("alice", withdrawing(call))).Outcomes[0]} {
		if !proto.Equal(got.Fault, first.Fault) || got.Height != first.Height || got.DecidedMs != first.DecidedMs {
			t.Errorf("it was %v, and is now %v", first, got)
		}
	}
}

func TestARejectionThatIsWithdrawnKeepsItsAttempt(t *testing.T) {
	for format, want := range map[uint32]uint32{5: 1, 6: 2} { // Format 5 gives the attempt that asks.
		w := newIDWorldIn(t, format)
		call := w.joint(w.ripeID(1), "reject declined")
		first := w.send(call, 2, wire.Status_STATUS_REJECTED)
		w.answerTo(w.inboxQuery("bob", withdrawing(call)))
		w.idle(200_000)
		if got := w.send(call, 1, wire.Status_STATUS_REJECTED); got.Attempt != want || got.Height != first.Height {
			t.Errorf("in format %d it was %v, and is now %v", format, first, got)
		}
	}
}
