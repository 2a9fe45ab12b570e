package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestARootThatIsCutLearnsAgainOfADropFromBeforeThePeersRetention(t *testing.T) {
	for _, id := range []string{"sale", datedID(testbed.StartMs)} {
		w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
		kept := w.ledger("b").Checkpoint()
		w.submit(w.call(id, "a", "call b [ claim ]"))
		w.run()
		rootKept, file := w.ledger("a").Checkpoint(), must(w.ledger("b").Cut(kept, ledger.CutTerms{}))
		w.accept(file, "a", "c", "d")
		for n := range 10 {
			w.submit(w.call(fmt.Sprint("t", n), "b", "call a [ claim ]"))
			w.run()
		}
		w.accept(must(w.ledger("a").Cut(rootKept, ledger.CutTerms{})), "b", "c", "d")
		w.accept(file, "a")
		if o := w.statusOf(id); o.Applied || fmt.Sprint(o.DroppedBy) != "[b]" {
			t.Errorf("the root says %v", o)
		}
	}
}

// The root has finished the commits, and says so in the batch that begins the levelling.
func TestACutAtAPartlyAppliedBatchNamesNoSplit(t *testing.T) {
	const trees = 12
	w := newCutWorld(t, nil)
	a, b := w.ledger("a"), w.ledger("b")
	w.restarts = false
	for n := range trees {
		w.submit(w.call(fmt.Sprint("t", n), "a", fmt.Sprintf("call b [ put k%d 1 %s ]", n, heavyScript)))
		w.flow("a", "b")
		w.drain(b, &wire.Payload{})
	}
	for range trees {
		w.flow("b", "a")
	}
	w.flow("a", "b")
	if applied := len(b.State()); applied == 0 || applied == trees || !b.View().Peers["a"].Deferred {
		t.Fatalf("b has applied %d commits", applied)
	}
	kept := b.Checkpoint()
	for a.Inspect().Unacknowledged > 0 {
		w.hops("ab", "ba")
	}
	w.accept(must(b.Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	if len(b.State()) != trees || len(w.splits()) > 0 {
		t.Errorf("b has %d of the deals, and these are named: %v", len(b.State()), w.splits())
	}
}
