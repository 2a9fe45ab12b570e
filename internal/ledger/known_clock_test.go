package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// A lease of c's lapses on a, whose batches are from then on stamped with a time that b's clocks have not reached.
func TestALedgerWhoseClocksAreBehindTakesDecisionsAtOnce(t *testing.T) {
	for _, behindMs := range []int64{0, 20_000} {
		w := newWorld(t, `a x "old"`, nil)
		w.skew["b"] = -behindMs
		w.setBack("b")
		w.submit(w.fresh("lease", "c", "call a [ get x ]"))
		w.deliver(w.ledger("c"), w.ledger("a"))
		w.stalled = w.ledger("c")
		w.pass(11_000)
		w.cut["b>a"] = true
		w.submit(w.fresh("deal", "a", "call b [ put k new ]"))
		w.pass(1200)
		w.cut["b>a"] = false
		w.pass(3000)
		w.wantCommitted("deal")
		var verdict error
		if until := w.ledger("b").View().Peers["a"].WaitsUntilMs; until != 0 {
			verdict = fmt.Errorf("the decision waits for %d ms more", until-w.nowMs+behindMs)
		}
		if behindMs > 0 {
			knownbug.Expect(t, verdict, "the decision waits")
		} else if verdict != nil {
			t.Fatal(verdict)
		}
	}
}
