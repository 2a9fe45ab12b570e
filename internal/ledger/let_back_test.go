package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
)

// No other ledger deals with c, so nothing tells a that it had let c back.
func TestADealWithAPeerThatOnlyLostBlocksLetBackRunsOnce(t *testing.T) {
	w := cutWorld{newWorld(t, "c f 0", nil)}
	w.restarts = true
	w.run()
	for _, name := range []string{"a", "b", "d"} {
		w.enact(name, expulsion("c"))
	}
	kept := w.ledger("a").Checkpoint()
	w.letIn("a", "c")
	w.run()
	call := w.call("sale", "a", "put k 1 call c [ add f 1 ]")
	w.submit(call)
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.letIn("a", "c")
	for range 3 {
		w.submit(call)
		w.run()
	}
	if paid := w.ledger("c").State()["s/f"]; paid != "1" || len(w.splits()) == 0 {
		t.Errorf("c has been paid %s, and these are named as split: %q", paid, w.splits())
	}
}
