package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestACallThatACutBarsStaysRejectedThroughTheNextAndLeavesItsIDFree(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept, draft := a.Checkpoint(), w.joint("sale", "put k 1")
	told := w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0]
	barred := cut.CallOf(told.Id, told.Intent)
	terms := ledger.CutTerms{Barred: [][]byte{barred[:]}}
	for range 2 {
		file := must(a.Cut(kept, terms))
		w.accept(file, "b", "c", "d")
		clear(w.outcomes)
		w.submit(draft)
		w.wantEnding("sale", "rejected")
		terms = ledger.CutTerms{Handovers: file.Handovers}
	}
	w.submit(w.joint("sale", "put corrected 1"))
	w.expect(map[string]bool{"a": false}, "k")
	w.expect(map[string]bool{"a": true}, "corrected")
}

// A cut has lost the call's rejection, it has committed since, and a later cut is given the old receipt.
func TestABarredCallThatHasCommittedIsNeverCalledRejected(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	a, ids := w.ledger("a"), idWorld(w)
	call := w.joint(ids.ripeID(1), "put k 1")
	barred := cut.CallOf(call.Id, ids.send(call, 1, wire.Status_STATUS_COMMITTED).Intent)
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Barred: [][]byte{barred[:]}})), "b", "c", "d")
	ids.send(call, 2, wire.Status_STATUS_COMMITTED)
	ids.idle(200_000)
	ids.send(call, 3, wire.Status_STATUS_TOO_OLD)
}

func TestARejectionThatACutBarsKeepsItsID(t *testing.T) {
	w := newCutWorld(t, nil)
	a, ids := w.ledger("a"), idWorld(w)
	kept, call := a.Checkpoint(), w.joint("sale", "reject declined")
	barred := cut.RejectionOf("alice", "sale", ids.send(call, 1, wire.Status_STATUS_REJECTED).Intent)
	terms := ledger.CutTerms{Barred: [][]byte{barred[:]}}
	for range 2 {
		file := must(a.Cut(kept, terms))
		w.accept(file, "b", "c", "d")
		if again := ids.send(call, 1, wire.Status_STATUS_REJECTED); again.Fault.Cause != string(reason.RejectedBeforeCut) {
			t.Error("the call has run again:", again)
		}
		if other := ids.send(w.joint("sale", "put k 1"), 1, wire.Status_STATUS_REJECTED); other.Fault.Code != request.IDReused {
			t.Error("another call with its id gets", other)
		}
		if status := ids.ask("alice", "sale"); status.Status != wire.Status_STATUS_REJECTED {
			t.Error("its submitter is told", status)
		}
		if status := ids.ask("bob", "sale"); status.Status != wire.Status_STATUS_UNKNOWN {
			t.Error("a member who is not known to have signed is told", status)
		}
		terms = ledger.CutTerms{Handovers: file.Handovers}
	}
}

// A cut has lost a rejection, another call has committed with its id, and a later cut is given the old receipt.
func TestABarredIDThatHasCommittedIsNeverCalledRejected(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	a, ids := w.ledger("a"), idWorld(w)
	call := w.joint(ids.ripeID(1), "put k 1")
	ids.send(call, 1, wire.Status_STATUS_COMMITTED)
	barred := cut.RejectionOf("alice", call.Id, []byte("another intent"))
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Barred: [][]byte{barred[:]}})), "b", "c", "d")
	if status := ids.ask("alice", call.Id); status.Status != wire.Status_STATUS_COMMITTED {
		t.Error("while it is remembered:", status)
	}
	ids.idle(200_000)
	if status := ids.ask("alice", call.Id); status.Status != wire.Status_STATUS_UNKNOWN {
		t.Error("once it is forgotten:", status)
	}
	ids.send(call, 2, wire.Status_STATUS_TOO_OLD)
}
