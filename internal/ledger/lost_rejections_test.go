package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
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
