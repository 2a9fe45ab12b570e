package ledger_test

import (
	"slices"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestAnObjectionStandsUntilACutAdmitsALoss(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	for n := range 3 {
		w.accept(must(a.Cut(kept, ledger.CutTerms{Whole: true})), "b", "c", "d")
		if state := a.Inspect().Cut; !state.Closed || len(state.Later) != 1 {
			t.Fatalf("after %d whole cuts, closed: %t, with the objections %v", n+1, state.Closed, state.Later)
		}
		kept = a.Checkpoint()
	}
	for _, whole := range []bool{false, true} {
		if w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Whole: whole})), "b", "c", "d"); a.View().Cut.Closed {
			t.Fatalf("the loss is admitted, and a has the objections %v", a.Inspect().Cut.Later)
		}
	}
	w.wantSaleDroppedBy("a")
}

func TestAPeerDoesNotObjectToALossThatAnEarlierCutAdmitted(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.run()
	first := must(a.Cut(kept, ledger.CutTerms{}))
	w.enact("a", expulsion("b"))
	w.accept(first, "b", "c", "d")
	second := must(a.Cut(a.Checkpoint(), ledger.CutTerms{Whole: true}))
	w.letIn("a", "b")
	if w.accept(second, "b", "c", "d"); a.View().Cut.Closed {
		t.Fatalf("a has the objections %v", a.Inspect().Cut.Later)
	}
	w.wantSaleDroppedBy("a")
}

func TestALedgerThatLosesItsSettlementOfALostCommitIsNamed(t *testing.T) {
	w := newCutWorld(t, nil)
	before := w.ledger("b").Checkpoint()
	_, kept, serial, receipt := w.commitUnheard()
	w.enact("b", expulsion("a"))
	w.wantAnswer("b", commitBy(serial, receipt), "")
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "b", "c", "d")
	w.wantSaleDroppedBy("a")
	w.accept(must(w.ledger("b").Cut(before, ledger.CutTerms{})), "a", "c", "d")
	w.accept(file, "b")
	if o := w.statusOf("sale"); !slices.Equal(o.DroppedBy, []string{"a", "b"}) {
		t.Errorf("the root says %v", o)
	}
}

func TestASettledCommitWithNoRecordIsNamedOnlyOnceACutLosesIt(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	b := w.ledger("b")
	cutTo := func(kept testbed.Checkpoint) {
		w.accept(must(b.Cut(kept, ledger.CutTerms{Handovers: b.View().Handovers})), "a", "c", "d")
	}
	before := b.Checkpoint()
	_, _, serial, receipt := w.commitUnheard()
	w.enact("b", expulsion("a"))
	w.wantAnswer("b", commitBy(serial, receipt), "")
	w.letIn("b", "a")
	settled := b.Checkpoint()
	for id := range 10 {
		w.run()
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
	}
	cutTo(settled)
	if o := w.statusOf("sale"); !o.Applied {
		t.Errorf("the root says %v", o)
	}
	cutTo(before)
	w.wantSaleDroppedBy("b")
}
