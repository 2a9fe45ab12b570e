package ledger_test

import (
	"slices"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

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
