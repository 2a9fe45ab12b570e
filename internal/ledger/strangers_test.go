package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestALatecomerOpensWithoutAnotherThatNeverRegisteredIt(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.ledgers = must(testbed.New(testbed.Config{Members: []string{"alice"}, Ledgers: []testbed.LedgerConfig{
		{Name: "a"}, {Name: "b", Latecomer: true}, {Name: "c", Latecomer: true},
	}}))
	w.run()
	w.letIn("a", "b")
	w.letIn("b", "c")
	w.run()
	b := w.ledger("b")
	if w.accept(must(b.Cut(b.Checkpoint(), ledger.CutTerms{})), "a"); !b.View().Cut.Closed {
		t.Fatal("b has not waited for c")
	}
	cause := w.enact("b", reconciled("c"))
	if w.run(); b.View().Cut.Closed {
		t.Errorf("b answers %q, and still waits for %v", cause, b.Inspect().Cut.Awaited)
	}
}
