package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
)

// holdSaleAtC has a's commit of a sale reach only c, behind the fence of another deal, which is then settled. It returns
// a's states from when the sale was undecided, and committed.
func (w cutWorld) holdSaleAtC() (undecided, committed testbed.Checkpoint) {
	a, c := w.ledger("a"), w.ledger("c")
	w.submit(w.call("other", "a", "call c [ put other 1 ]"))
	w.hops("ac")
	fenced := c.Holds("", "a")[0].Serial
	w.submit(w.call("sale", "a", "start b [ put k 1 ] start c [ put k 1 ]"))
	undecided = a.Checkpoint()
	w.hops("ab", "ac", "ba", "ca")
	w.wantAnswer("c", expulsion("a"), "")
	w.wantAnswer("c", fence("a", fenced), "")
	w.hops("ac")
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	w.wantAnswer("c", commitOn(fenced, w.statements("c", fenced, "b d")...), "")
	if holds := c.Holds("", "a"); len(holds) == 0 || !fateOn(c, "a", holds[0].Serial).CommitHeld {
		w.t.Fatal("c holds", w.holds())
	}
	return undecided, a.Checkpoint()
}

func TestACommitThatAFenceHasHeldUpIsNotDeniedAfterItsRootsCut(t *testing.T) {
	for _, lost := range []bool{true, false} {
		w := newCutWorld(t, nil)
		undecided, kept := w.holdSaleAtC()
		if lost {
			kept = undecided
		}
		file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
		clear(w.cut)
		for _, peer := range []string{"c", "b", "d"} {
			w.wantAnswer(peer, testbed.Acceptance(file), "")
		}
		w.linger()
		w.expect(map[string]bool{"b": true, "c": true}, "k")
		if lost {
			w.wantSaleDroppedBy("a")
		} else if o := w.statusOf("sale"); !o.Applied {
			t.Error("the root says", o)
		}
	}
}
