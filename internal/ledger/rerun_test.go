package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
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
		result.Leaves = slices.DeleteFunc(result.Leaves, func(leaf ledger.Leaf) bool { return leaf.GetOutcome() == nil })
		var ran, listed int
		leaves := slices.DeleteFunc(slices.Clone(result.Leaves), func(leaf ledger.Leaf) bool { return leaf.GetStreamHead() != nil })
		for _, leaf := range leaves {
			if leaf.GetOutcome().GetStatus() == wire.Status_STATUS_REHEARSED {
				ran++
			}
			if !leaf.GetOutcome().GetRepeated() {
				listed++
			}
		}
		if len(leaves) != copies || ran != wantRun || listed != wantNew || result.Started != wantNew {
			t.Fatalf("of %d copies, %d were answered, %d ran, %d are listed and %d count as new",
				copies, len(leaves), ran, listed, result.Started)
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

func TestADryRunThatIsSentAgainWhileItRunsHasOneOutcome(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	w.restarts = true
	call := w.call("t", "a", "call b [ add f 1 ]")
	call.DryRun, call.ExpiresMs = true, w.nowMs+500
	send := func(nonce byte, copies int) {
		signed := request.WithNonce(testbed.SignCall(call, 1), bytes.Repeat([]byte{nonce}, limits.CallNonceBytes))
		w.block(w.ledger("a"), &wire.Payload{Calls: slices.Repeat([][]byte{signed}, copies)})
	}
	w.cut["a>b"] = true
	send(1, 2*limits.Reruns)
	send(2, 2) // Another holder of the draft wants a run of its own.
	w.pass(1000)
	send(1, 1) // By now it has expired.
	w.cut["a>b"] = false
	w.settle()
	call.ExpiresMs += 60_000
	for range 2 { // One that has ended can be run again.
		send(3, 1)
		w.settle()
	}
	var got []string
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if outcome := leaf.GetOutcome(); outcome != nil {
				got = append(got, fmt.Sprint(outcome.Nonce[0], outcome.Status))
			}
		}
	}
	want := []string{"1 STATUS_REHEARSED", "2 STATUS_REHEARSED", "3 STATUS_REHEARSED", "3 STATUS_REHEARSED"}
	if !slices.Equal(got, want) {
		t.Errorf("the outcomes, by nonce, are %q", got)
	}
}
