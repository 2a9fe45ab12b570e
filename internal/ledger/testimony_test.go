package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func newCutWorldOfFormatFive(t *testing.T, limits *wire.Limits) cutWorld {
	w := cutWorld{newWorld(t, "", limits)}
	w.upgrade(5)
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	return w
}

func (w cutWorld) switchFormat(name string) {
	must(0, w.ledger(name).Upgrade(w.nowMs))
	w.linger()
}

// switchToFormatSix is the switch of b4049aa6, whose ledgers deal with older ones.
func (w cutWorld) switchToFormatSix(name string) {
	must(0, w.ledger(name).UpgradeTo(6, w.nowMs))
	w.linger()
}

// outliveRecords has a deal with c alone, until c has dropped its records of all that came before.
func (w cutWorld) outliveRecords() {
	for range 20 {
		w.nowMs += 1000
		w.submit(w.fresh(datedID(w.nowMs), "a", "call c [ claim ]"))
		w.hops("ac", "ca", "ac", "ca")
	}
}

func TestAPeerThatSwitchesEndsTheDoubtThatItsExpiredRecordsHaveLeft(t *testing.T) {
	for _, applied := range []bool{true, false} {
		w := newCutWorldOfFormatFive(t, &wire.Limits{IdRetentionMs: 1000})
		w.switchToFormatSix("b")
		kept := w.ledger("a").Checkpoint()
		if applied {
			w.sell("c")
		} else {
			w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
			w.hops("ab")
		}
		w.outliveRecords()
		w.accept(must(w.ledger("a").CutInFormat6(kept, ledger.CutTerms{}, false)), "b", "c", "d")
		w.enact("a", reconciled("c"))
		w.linger()
		w.wantDoubt("c")
		w.switchToFormatSix("c")
		w.linger()
		if w.expect(map[string]bool{"b": applied, "c": applied}, "k"); applied {
			w.wantSaleDroppedBy("a")
		}
	}
}

func TestAPeerOfFormatFiveDeniesATreeThatBeganAfterItsExpiredRecords(t *testing.T) {
	w := newCutWorldOfFormatFive(t, &wire.Limits{IdRetentionMs: 1000})
	w.switchToFormatSix("b")
	kept := w.ledger("a").Checkpoint()
	w.outliveRecords()
	w.nowMs += limits.ClockLeadMs
	w.submit(w.fresh("sale", "a", "call b [ put k 1 ]"))
	if w.hops("ab"); len(w.holds()) == 0 {
		t.Fatal("b holds nothing")
	}
	w.accept(must(w.ledger("a").CutInFormat6(kept, ledger.CutTerms{}, false)), "b", "c", "d")
	w.expect(map[string]bool{"b": false}, "k")
}

func TestACutHolderNamesADealWhoseRootWasCutInFormatFive(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	rootKept := w.ledger("a").Checkpoint()
	w.sell("c")
	holderKept := w.ledger("b").Checkpoint()
	for _, id := range []string{"later", "latest"} {
		w.submit(w.call(id, "a", "call c [ put other 1 ]"))
		w.run()
	}
	root := must(w.ledger("a").CutInFormat5(rootKept, ledger.CutTerms{}))
	holder := must(w.ledger("b").Cut(holderKept, ledger.CutTerms{}))
	w.accept(root, "b", "c", "d")
	w.accept(holder, "a", "c", "d")
	w.linger()
	if w.expect(map[string]bool{"b": false, "c": true}, "k"); !slices.Contains(w.splits(), "b: event split of sale") {
		t.Errorf("b has not named the deal: %v", w.splits())
	}
}

func TestASplitWithNoProofNamesTheLedgersThatMayLackItToo(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	rootKept, otherKept := w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint()
	w.sell("c")
	for _, id := range []string{"later", "latest"} {
		w.submit(w.call(id, "a", "call c [ put other 1 ]"))
		w.run()
	}
	w.acceptEverywhere([]*wire.Succession{
		must(w.ledger("a").Cut(rootKept, ledger.CutTerms{})), must(w.ledger("b").Cut(otherKept, ledger.CutTerms{})),
	})
	if w.wantSaleDroppedBy("a"); !slices.Equal(w.statusOf("sale").Standing.GetDroppedBy(), []string{"b"}) {
		t.Errorf("the root says %v", w.statusOf("sale"))
	}
}

func TestNoIDFromBeforeThePeersRetentionRunsAgainOnceReconciled(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	kept := w.ledger("a").Checkpoint()
	dated := datedID(w.nowMs)
	undated := []string{"sale", datedID(w.nowMs + limits.IDGraceMs/2), datedID(w.nowMs + 2*limits.IDGraceMs)}
	for _, id := range append(undated, dated) {
		w.submit(w.call(id, "a", "call c [ claim ]"))
	}
	w.run()
	w.outliveRecords()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	if cause := w.enact("a", reconciled("c")); cause != "" {
		t.Fatal(cause)
	}
	w.wantStatus(w.call(dated, "a", "call c [ claim ]"), 2, wire.Status_STATUS_TOO_OLD)
	for _, id := range undated {
		w.submit(w.call(id, "a", "call c [ claim ]"))
		if o := w.statusOf(id); !slices.Equal(o.DroppedBy, []string{"a"}) || !slices.Contains(w.splits(), "a: event split of "+id) {
			t.Errorf("%s is not named as split, and the root says %v", id, o)
		}
	}
}
