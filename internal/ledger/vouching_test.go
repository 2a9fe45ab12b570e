package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
)

func TestANewLedgerRefusesAFounderThatTheOthersHaveExpelled(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.run()
	for _, name := range []string{"a", "b", "c"} {
		w.enact(name, expulsion("d"))
	}
	for _, name := range []string{"d", "a", "b"} {
		w.letIn(name, "e")
		w.run()
		w.submit(w.call(name, "d", "call e [ put k 1 ]"))
		if w.run(); w.outcomes[name].Fault.GetCause() != string(reason.Unvouched) {
			t.Errorf("once %s has registered e: %s", name, describe(w.outcomes[name]))
		}
	}
	w.submit(w.call("sound", "a", "call e [ put sound 1 ]"))
	w.run()
	w.expect(map[string]bool{"e": false}, "k")
	w.expect(map[string]bool{"e": true}, "sound")
}
