package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
)

func (w *world) trustFounders(name string) { must(0, w.ledger(name).TrustFounders(w.nowMs)) }

// Every founder registers e and trusts all the others, and e's first proposal is about something else.
func TestANewLedgerDealsOnlyWithTheFoundersThatItNames(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.restarts = true
	w.run()
	for _, name := range []string{"a", "b", "c", "d"} {
		w.letIn(name, "e")
	}
	w.wantAnswer("e", bobsKey("bob"), "")
	w.wantAnswer("e", testbed.Trust("a"), "")
	w.run()
	for id, deal := range map[string][2]string{
		"rooted": {"d", "call e [ put k 1 ]"}, "called": {"e", "call d [ put k 1 ]"}, "by": {"a", "call d [ call e [ put k 1 ] ]"},
	} {
		w.submit(w.call(id, deal[0], deal[1]))
		if w.run(); w.outcomes[id].GetFault() == nil || id != "by" && w.outcomes[id].Fault.Cause != string(reason.Unvouched) {
			t.Error(describe(w.outcomes[id]))
		}
	}
	w.submit(w.call("sound", "a", "call e [ put sound 1 ]"))
	w.run()
	w.expect(map[string]bool{"d": false, "e": false}, "k")
	w.expect(map[string]bool{"e": true}, "sound")
}

func TestNamingAFounderLetsNoExpelledLedgerBack(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.run()
	w.enact("e", expulsion("d"))
	for name, want := range map[string]reason.Cause{"d": reason.Expelled, "nobody": reason.Unregistered} {
		if got := w.enact("e", testbed.Trust(name)); got != want {
			t.Errorf("naming %s gives %q", name, got)
		}
	}
	if w.letIn("e", "d"); w.ledger("e").Inspect().Peers[3].Unvouched {
		t.Error("a founder that has been let back is still refused")
	}
}
