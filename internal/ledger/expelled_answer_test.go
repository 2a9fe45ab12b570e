package ledger_test

import "testing"

func TestAForwardToALedgerThatTheCallerHasExpelledIsRefusedAtOnce(t *testing.T) {
	w := newWorld(t, "", nil)
	w.expel("b", "d")
	w.submit(w.patient("t", "a", "call b [ put k x call c [ forward d [ ] ] ]"))
	w.wantEnding("t", "refused unavailable at d")
	w.wantNoHolds()
}
