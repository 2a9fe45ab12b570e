package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
)

func TestAClosedLedgerBlamesNoPeerWhoseBatchesItHoldsBack(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.hops("ab", "ba")
	b := w.ledger("b")
	file := must(b.Cut(b.Checkpoint(), ledger.CutTerms{}))
	w.accept(file, "a", "d")
	w.linger()
	state := b.Inspect()
	if root := state.Peers[0]; root.WaitsUntilMs != 0 || root.Suspected || !slices.Equal(state.Cut.Awaited, []string{"c"}) {
		t.Errorf("b awaits %v, and says %v", state.Cut.Awaited, root)
	}
	if w.accept(file, "c"); b.View().Cut.Closed {
		t.Error("b has not opened")
	}
}
