package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Only a registers e, which calls b all the same.
func TestALatecomerMissesOnlyTheLedgersThatHaveRegisteredIt(t *testing.T) {
	w := newWorld(t, "", nil)
	w.trustFounders("e")
	w.wantAnswer("a", registration(w.ledger("e").View().Validators), "")
	w.settle()
	for _, step := range []struct {
		callee    string
		suspected []string
	}{{"b", nil}, {"a", []string{"a"}}} {
		w.cut["e>"+step.callee] = true
		w.submit(w.fresh(step.callee, "e", "call "+step.callee+" [ ]"))
		w.pass(2 * limits.SuspectCapMs)
		if fault := w.outcomes[step.callee].GetFault(); fault.GetLedger() != step.callee {
			t.Errorf("the call to %s failed with %v", step.callee, fault)
		}
		var suspected []string
		for _, peer := range w.ledger("e").Inspect().Peers {
			if peer.Suspected {
				suspected = append(suspected, peer.Ledger)
			}
		}
		if !slices.Equal(suspected, step.suspected) {
			t.Errorf("after the call to %s, e reports that it suspects %q", step.callee, suspected)
		}
	}
}
