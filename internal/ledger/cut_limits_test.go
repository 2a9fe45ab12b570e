package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
)

// journal/limits-of-a-cut.md says why the test here fails.

// check fails unless a ledger has the key k just if it should.
func (w cutWorld) check(name string, want bool) error {
	if _, got := w.ledger(name).State()["s/k"]; got != want {
		return fmt.Errorf("%s has the write: %t", name, got)
	}
	return nil
}

func TestARootAppliesALostDecisionThatAPeerProves(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "put k 1 call c [ put k 1 ]"))
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.wantSaleDroppedBy("a")
	knownbug.Expect(t, w.check("a", true), "a has the write: false")
}
