package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
)

func TestCheckpointsLeaveOutHoldsThatAreLongInDoubt(t *testing.T) {
	const keys = 1000
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, "b read \"x\"", nil)
		a, b := w.ledger("a"), w.ledger("b")
		var script strings.Builder
		for n := range keys {
			fmt.Fprintf(&script, "put key-%d v ", n)
		}
		w.restarts = restarts
		w.submit(w.call("big", "a", "call b [ get read emit done "+script.String()+"]"))
		w.deliver(a, b)
		w.deliver(b, a)
		w.cut["a>b"] = true
		whole := len(b.Save())

		// The second wait outlasts the lease, which ends the shared lock.
		for _, step := range []struct{ ms, holds int }{{limits.CheckpointEveryMs + 500, keys + 1}, {20_000, keys}} {
			w.pass(int64(step.ms))
			if saved, holds := len(b.Save()), len(w.holds()); saved > whole/5 || holds != step.holds {
				t.Fatalf("the checkpoint went from %d bytes to %d, with %d holds and not %d", whole, saved, holds, step.holds)
			}
		}
		clear(w.cut)
		w.settle()
		if state := b.State(); len(state) != keys+1 || len(w.holds()) > 0 {
			t.Fatalf("the commit left %d keys and %d holds", len(state), len(w.holds()))
		}
		if !slices.Contains(w.log, "b: event done of big") {
			t.Error("the event was lost")
		}
		b.Store.Scan("#h/", "", func(key string, _ []byte) bool {
			t.Errorf("%s is still stored", key)
			return true
		})
	}
}
