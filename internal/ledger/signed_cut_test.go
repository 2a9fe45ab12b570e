package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// cutBack has a lose all that it has done since a checkpoint, and open again.
func (w cutWorld) cutBack(kept testbed.Checkpoint, terms ledger.CutTerms) *wire.Succession {
	w.t.Helper()
	file := must(w.ledger("a").Cut(kept, terms))
	w.accept(file, "b", "c", "d")
	return file
}

// wantOtherCut sends a signed call as it is, and wants it refused for its cut.
func (w cutWorld) wantOtherCut(id string, signed []byte) *wire.Outcome {
	w.t.Helper()
	outcome := idWorld(w).sendSigned(id, signed, wire.Status_STATUS_REFUSED)
	if !request.ForOtherCut(outcome) {
		w.t.Fatal("the refusal is", outcome)
	}
	return outcome
}

func TestACutUndoesNoWithdrawal(t *testing.T) {
	w := newCutWorld(t, nil)
	kept, draft := w.ledger("a").Checkpoint(), w.joint("sale", "put k 1")
	signed := w.sign(draft, 1)
	w.answerTo(w.inboxQuery("bob", withdrawing(draft)))
	w.cutBack(kept, ledger.CutTerms{})
	w.wantOtherCut("sale", signed)
	w.expect(map[string]bool{"a": false}, "k")
}

func TestARefusalForTheCutUsesUpNoIDAndIsInNoHistory(t *testing.T) {
	w := newCutWorld(t, nil)
	call, nonce := w.joint("sale", "put k 1"), bytes.Repeat([]byte{7}, limits.CallNonceBytes)
	rehearsal := proto.CloneOf(call)
	rehearsal.DryRun = true
	signed, tried := request.WithNonce(w.sign(call, 9), nonce), w.sign(rehearsal, 1)
	w.cutBack(w.ledger("a").Checkpoint(), ledger.CutTerms{})

	refusal := w.wantOtherCut("sale", signed)
	// Programs that name no cut end a call only on such a refusal.
	if refusal.Repeated || !contract.Retryable(refusal.Fault.Code) || !bytes.Equal(refusal.Nonce, nonce) || refusal.Attempt != 9 {
		t.Error("the refusal is", refusal)
	}
	if request.Kept(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: refusal}}) {
		t.Error("anyone with the bytes can fill its signers' history")
	}
	if !w.wantOtherCut("sale", tried).DryRun {
		t.Error("the refusal of a dry run does not say so")
	}
	if status := w.statusOf("sale"); status.Status != wire.Status_STATUS_UNKNOWN {
		t.Error("the id has", status)
	}
	idWorld(w).send(w.joint("sale", "put corrected 1"), 1, wire.Status_STATUS_COMMITTED)
	w.expect(map[string]bool{"a": false}, "k")
}

func TestACallFromBeforeACutGetsItsStandingOutcomeButIsNotRetried(t *testing.T) {
	w := newCutWorld(t, nil)
	ids := idWorld(w)
	paid, declined, withdrawn := w.joint("paid", "put p 1"), w.joint("declined", "reject no"), w.joint("withdrawn", "put k 1")
	undecided, split := w.joint("undecided", "call b [ put k 1 ]"), w.joint("split", "call c [ put j 1 ]")
	w.submit(paid, declined, undecided)
	w.answerTo(w.inboxQuery("bob", withdrawing(withdrawn)))
	kept := w.ledger("a").Checkpoint()
	w.submit(split)
	w.hops("ac", "ca", "ac")
	w.cutBack(kept, ledger.CutTerms{})

	old := func(call *wire.Call) []byte { return testbed.SignCall(call, 2) }
	ids.sendSigned("paid", old(paid), wire.Status_STATUS_COMMITTED)
	ids.sendSigned("declined", old(declined), wire.Status_STATUS_REJECTED)
	ids.sendSigned("withdrawn", old(withdrawn), wire.Status_STATUS_REJECTED)
	if got := ids.sendSigned("split", old(split), wire.Status_STATUS_COMMITTED); !slices.Equal(got.DroppedBy, []string{"a"}) {
		t.Error("the split deal has", got)
	}
	reused := old(w.joint("paid", "put k 1"))
	if got := ids.sendSigned("paid", reused, wire.Status_STATUS_REJECTED); got.Fault.Code != request.IDReused {
		t.Error("another call with a used id gets", got)
	}
	w.wantOtherCut("undecided", old(undecided))
	w.run()
	w.expect(map[string]bool{"a": false, "b": false}, "k")
	w.wantStatus(paid, 1, wire.Status_STATUS_COMMITTED)
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{w.sign(undecided, 2)}})
	w.run()
	w.expect(map[string]bool{"b": true}, "k")
}

// Two rivals may give one number to two sources, however seldom. What was signed under one starts under no other.
func TestNoDraftOfOneCutRunsAVersionOfItsRivalOrSuccessor(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept, draft := a.Checkpoint(), w.joint("sale", "put k 1")
	draft.ContractVersion = 1
	rival := must(a.Cut(kept, ledger.CutTerms{Nonce: [32]byte{1}}))
	underRival := w.sign(draft, 1)
	first := w.cutBack(kept, ledger.CutTerms{})
	underFirst := w.sign(draft, 1)
	w.wantOtherCut("sale", underRival)
	w.cutBack(a.Checkpoint(), ledger.CutTerms{Handovers: first.Handovers, Supersedes: rival.Handovers})
	w.wantOtherCut("sale", underRival)
	w.wantOtherCut("sale", underFirst)
	w.wantStatus(draft, 1, wire.Status_STATUS_COMMITTED)
}

func TestAnIDThatAPeerHasDroppedRunsAgainOnlyOnTheWordOfTheOperatorsAndItsSigner(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	kept, sale := w.ledger("a").Checkpoint(), w.call("sale", "a", "put k 1 call c [ put k 1 ]")
	signed := w.sign(sale, 1)
	w.submit(sale)
	w.run()
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "b", "d")
	w.enact("a", expulsion("c"))
	w.run()
	idWorld(w).sendSigned("sale", signed, wire.Status_STATUS_TOO_OLD)
	w.wantStatus(sale, 1, wire.Status_STATUS_TOO_OLD)
	if cause := w.enact("a", reconciled("c")); cause != "" {
		t.Fatal(cause)
	}
	w.wantOtherCut("sale", signed)
	w.expect(map[string]bool{"a": false, "c": true}, "k")
}

func TestNoIDThatAPeerDroppedInFormatFiveRunsAgain(t *testing.T) {
	w := newCutWorldOfFormatFive(t, &wire.Limits{IdRetentionMs: 1000})
	kept, sale := w.ledger("a").Checkpoint(), w.call("sale", "a", "put k 1 call c [ put k 1 ]")
	signed := w.sign(sale, 1)
	w.submit(sale)
	w.run()
	w.outliveRecords()
	w.cutBack(kept, ledger.CutTerms{})
	w.wantStatus(sale, 1, wire.Status_STATUS_TOO_OLD)
	w.enact("a", reconciled("c"))
	w.wantOtherCut("sale", signed)
	w.run()
	w.expect(map[string]bool{"a": false, "c": true}, "k")
}

func TestAnInboxShowsADraftFromBeforeACutAsOutdatedAndTakesNoMore(t *testing.T) {
	w := newCutWorld(t, nil)
	draft := w.joint("sale", "put k 1")
	w.does("alice", sending(draft, "alice"), "sale#0 unknown")
	w.cutBack(w.ledger("a").Checkpoint(), ledger.CutTerms{})

	list := &wire.InboxQuery{Action: &wire.InboxQuery_List{List: &wire.InboxListing{}}}
	shown := w.answerTo(w.inboxQuery("bob", list)).Outcomes
	if len(shown) != 1 || shown[0].Fault.GetCause() != string(reason.OtherCut) {
		t.Error("the inbox shows", shown)
	}
	if got := w.answerTo(w.inboxQuery("bob", sending(draft, "bob"))); got.Fault.GetCause() != string(reason.OtherCut) {
		t.Error("bob is told", got)
	}
	draft.Cut = w.ledger("a").View().SignedCut
	w.does("bob", sending(draft, "bob"), "sale#0 unknown")
}

// A validator of the release before would not read either.
func TestFormatSixTakesNoCallAndNoDraftThatNamesACut(t *testing.T) {
	for _, format := range []uint32{6, limits.Format} {
		w := newWorld(t, "", nil)
		w.upgrade(format)
		draft := w.joint("sale", "put k 1")
		draft.Cut = make([]byte, 32)
		w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(draft, 1)}})
		if got := w.outcomes["sale"]; request.ForOtherCut(got) != (format > 6) || (got == nil) != (format == 6) {
			t.Errorf("format %d answers the call with %v", format, got)
		}
		lookUp := &wire.InboxQuery{Action: &wire.InboxQuery_LookUp{LookUp: testbed.Encode(draft)}}
		for _, action := range []*wire.InboxQuery{sending(draft), withdrawing(draft), lookUp} {
			if got := w.answerTo(w.inboxQuery("bob", action)); (got == nil) != (format == 6) {
				t.Errorf("format %d answers the query with %v", format, got)
			}
		}
	}
}
