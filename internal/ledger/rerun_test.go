package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestRerunsOfADryRunAreMarkedAndRationed(t *testing.T) {
	w := newIDWorld(t)
	a, call := w.ledger("a"), w.payment("dry")
	call.DryRun, call.ExpiresMs = true, w.nowMs+60_000
	w.idle(2000)
	before := slices.Sorted(maps.Keys(a.Store))
	run := func(attempt uint32, copies, wantRun, wantNew int) {
		t.Helper()
		result := w.block(a, &wire.Payload{Calls: slices.Repeat([][]byte{testbed.SignCall(call, attempt)}, copies)})
		var ran, listed int
		for _, leaf := range result.Leaves {
			if leaf.GetOutcome().GetStatus() == wire.Status_STATUS_REHEARSED {
				ran++
			}
			if !leaf.GetOutcome().GetRepeated() {
				listed++
			}
		}
		if len(result.Leaves) != copies || ran != wantRun || listed != wantNew || result.Started != wantNew {
			t.Fatalf("of %d copies, %d were answered, %d ran, %d are listed and %d count as new",
				copies, len(result.Leaves), ran, listed, result.Started)
		}
	}
	run(1, 200, 1+limits.Reruns, 1)
	run(1, 1, 0, 0)
	run(2, 1, 1, 1)
	w.idle(2000)
	run(1, 1, 1, 0)
	w.idle(60_000)
	run(1, 3, 0, 0)
	if after := slices.Sorted(maps.Keys(a.Store)); !slices.Equal(before, after) {
		t.Errorf("after the expiry, the store has %q", after)
	}
}
