package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestALedgerThatWaitsToReopenIsNotCalledALiar(t *testing.T) {
	for earlier, want := range map[string]reason.Cause{"": reason.Closed, "a": reason.NoAnswer, "b": reason.NoAnswer} {
		w := cutWorld{newWorld(t, "", nil)}
		w.upgrade(7)
		w.ledgers, w.restarts = w.ledgers[:4], true
		w.run()
		for _, l := range w.ledgers {
			if l.Name != earlier {
				w.switchFormat(l.Name)
			}
		}
		c := w.ledger("c")
		w.acceptOnly(must(c.Cut(c.Checkpoint(), ledger.CutTerms{})), "a", "b", "d")
		w.submit(w.call("sale", "a", "call b [ call c [ put k 1 ] ]"))
		w.runClosed()
		if fault := w.outcomes["sale"].GetFault(); fault.GetCause() != string(want) || fault.Ledger != "c" {
			t.Errorf("with %q in format 7: %s", earlier, describe(w.outcomes["sale"]))
		}
	}
}

func TestALedgerThatHasNamedNoFounderIsNotCalledALiar(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.run()
	w.letIn("a", "e")
	w.letIn("b", "e")
	w.wantAnswer("e", testbed.Trust("d"), "")
	w.run()
	w.submit(w.call("sale", "b", "call a [ call e [ put k 1 ] ]"))
	w.run()
	if o := w.outcomes["sale"]; o.GetFault().GetCause() != string(reason.Unvouched) {
		t.Error(describe(o))
	}
}
