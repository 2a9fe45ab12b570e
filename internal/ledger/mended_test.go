package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// supersedeLoss has b lose a sale in a cut, and get it back from one that supersedes that. It returns the b that lacks the sale.
func (w cutWorld) supersedeLoss(meanwhile func()) (poorer *testbed.Ledger, superseding *wire.Succession) {
	poorer = w.ledger("b")
	early := poorer.Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	fuller := must(poorer.Twin())
	w.submit(w.call("later", "a", "call b [ put later 1 ]"))
	w.run()
	rival := must(poorer.Cut(early, ledger.CutTerms{}))
	w.accept(rival, "a", "c", "d")
	w.wantSaleDroppedBy("b")
	meanwhile()
	w.ledgers[1] = fuller
	must(fuller.Cut(fuller.Checkpoint(), ledger.CutTerms{}))
	superseding = must(fuller.Cut(fuller.Checkpoint(), ledger.CutTerms{Supersedes: rival.Handovers}))
	w.accept(superseding, "a", "c", "d")
	return poorer, superseding
}

func (w cutWorld) wantSaleMended() {
	w.t.Helper()
	w.expect(map[string]bool{"b": true}, "k")
	if o := w.statusOf("sale"); !o.Applied || len(o.DroppedBy) > 0 || !slices.Contains(w.log, "a: event mended of sale") {
		w.t.Errorf("b has the sale, and the root says %v", o)
	}
	if o := w.statusOf("later"); len(o.DroppedBy) != 1 || w.ledger("b").View().Cut.Closed {
		w.t.Errorf("b should be open without the later deal, of which the root says %v", o)
	}
}

func TestARootTakesBackASplitThatASupersedingCutHasMended(t *testing.T) {
	w := newCutWorld(t, nil)
	var kept testbed.Checkpoint
	_, superseding := w.supersedeLoss(func() { kept = w.ledger("a").Checkpoint() })
	w.wantSaleMended()

	w.log = nil
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(superseding, "a")
	w.accept(file, "b", "c", "d")
	w.wantSaleMended()
}

func TestAMendedDealIsNamedAgainIfTheRivalsHistoryPrevailsAfterAll(t *testing.T) {
	w := newCutWorld(t, nil)
	poorer, superseding := w.supersedeLoss(func() {})
	w.wantSaleMended()
	w.ledgers[1] = poorer
	must(poorer.Cut(poorer.Checkpoint(), ledger.CutTerms{}))
	w.accept(must(poorer.Cut(poorer.Checkpoint(), ledger.CutTerms{Supersedes: superseding.Handovers})), "a", "c", "d")
	w.expect(map[string]bool{"b": false}, "k")
	w.wantSaleDroppedBy("b")
}
