package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// The root has not heard the list here, as when its operators have done without b, and have let it back since.
func TestALedgerRunsNoCallThatItsFirstStateListsAsApplied(t *testing.T) {
	for _, script := range []string{"call b [ put k 1 ]", "call c [ call b [ put k 1 ] ]"} {
		old := newCutWorld(t, nil)
		lagging := old.exportOf("a")
		dated := datedID(old.nowMs)
		old.submit(old.call("x", "a", script), old.call(dated, "a", script))
		old.run()

		w := newCutWorld(t, nil)
		w.foundOn("a", lagging)
		export := old.exportOf("b")
		delete(export, "s/k")
		w.foundOn("b", export)
		w.run()
		w.submit(w.call("x", "a", script), w.call(dated, "a", script))
		w.run()
		w.expect(map[string]bool{"b": false}, "k")
		w.wantCause(dated, reason.PeerMayHavePaid)
		require.Equal(t, wire.Status_STATUS_COMMITTED, w.statusOf("x").Status)
		require.Len(t, w.splits(), 1)

		w.submit(w.call("y", "a", script), w.call(datedID(w.nowMs), "a", "call b [ put other 1 ]"))
		w.run()
		w.expect(map[string]bool{"b": true}, "k")
		w.expect(map[string]bool{"b": true}, "other")
	}
}
