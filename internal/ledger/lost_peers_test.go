package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// cutTogether takes some ledgers back at once, and has all the others accept each cut.
func (w cutWorld) cutTogether(kept map[string]testbed.Checkpoint) {
	files := map[string]*wire.Succession{}
	for name, state := range kept {
		files[name] = must(w.ledger(name).Cut(state, ledger.CutTerms{}))
	}
	for _, cut := range w.ledgers {
		for _, peer := range w.ledgers {
			if file := files[cut.Name]; file != nil && peer != cut {
				w.enact(peer.Name, testbed.Acceptance(file))
			}
		}
	}
	w.linger()
}

// Every copy of d's deposit is lost, and neither b nor c has its own expulsion back when it says where it stands.
func TestLedgersThatAreCutTogetherAllExpelWhatOneHasRegained(t *testing.T) {
	w, kept := newCutWorld(t, nil), map[string]testbed.Checkpoint{}
	for _, name := range []string{"b", "c", "d"} {
		kept[name] = w.ledger(name).Checkpoint()
		w.enact(name, expulsion("a"))
		w.run()
	}
	w.cutTogether(kept)
	for name := range kept {
		if view := w.ledger(name).View(); view.Cut.Closed || !view.Peers["a"].Expelled {
			t.Errorf("%s trusts a, or has %v", name, view.Cut)
		}
	}
}

func TestAnOutdatedDepositOfAPeersExpelsNobody(t *testing.T) {
	w := newCutWorld(t, nil)
	w.enact("b", expulsion("a"))
	w.run()
	kept := map[string]testbed.Checkpoint{"d": w.ledger("d").Checkpoint()}
	w.letIn("b", "a")
	w.run()
	kept["b"] = w.ledger("b").Checkpoint()
	if w.cutTogether(kept); w.ledger("d").View().Peers["a"].Expelled {
		t.Error("d has expelled a")
	}
}
