package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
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
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Whole: true, Barred: [][]byte{barred[:]}})), "b", "c", "d")
	ids.send(call, 2, wire.Status_STATUS_COMMITTED)
	ids.idle(200_000)
	ids.send(call, 3, wire.Status_STATUS_TOO_OLD)
}
