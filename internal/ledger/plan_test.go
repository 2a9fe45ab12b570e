package ledger_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/sealed"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// plannedAtB rehearses a call from a to b, and returns b's span.
func plannedAtB(w *world, call *wire.Call) *wire.Span {
	w.t.Helper()
	call.DryRun = true
	w.submit(call)
	w.settle()
	w.pass(1000)
	trace := new(wire.Trace)
	if err := proto.Unmarshal(w.outcomes[call.Id].GetTrace(), trace); err != nil {
		w.t.Fatal(err)
	}
	for _, span := range trace.Spans {
		if len(span.Path) == 1 {
			return span
		}
	}
	w.t.Fatalf("b has no span in %v", w.outcomes[call.Id])
	return nil
}

func TestADryRunsHoldsOnAnotherLedgerReachOnlyItsClient(t *testing.T) {
	secret := sealed.Secret{1: 1}
	for _, key := range [][]byte{sealed.PublicKey(secret), nil, make([]byte, limits.SealingKeyBytes)} {
		w := newWorld(t, "b own-alice 9", nil)
		call := w.call("t", "a", "call b [ add own-alice -7 get own-bob ]")
		call.SealingKey = key
		span := plannedAtB(w, call)
		for _, batch := range w.ledger("b").Sent("a") {
			if bytes.Contains(batch.Bytes, []byte("b/s/own-alice")) {
				t.Errorf("with key %x, b has told a what it would hold", key)
			}
		}
		opened, err := sealed.Open(secret, span.SealedHolds)
		if !bytes.Equal(key, sealed.PublicKey(secret)) {
			if err == nil || span.HiddenHolds != 2 {
				t.Errorf("with key %x, got %v", key, span)
			}
			continue
		}
		plan := new(wire.Span)
		if err != nil || proto.Unmarshal(opened, plan) != nil || len(plan.Holds) != 1 ||
			plan.Holds[0].Amount != -7 || plan.HiddenHolds != 1 {
			t.Errorf("got %v, %v", plan, err)
		}
	}
}

func TestADryRunStopsCheckingWhoMayReadAtItsLimit(t *testing.T) {
	w := newWorld(t, "", nil)
	// Each of these keys takes two checks, since the auditor may read it and alice may not. Both may read the last.
	var script strings.Builder
	for n := range limits.PlanChecks / 2 {
		fmt.Fprintf(&script, "put own-%d x ", n)
	}
	call := w.call("t", "a", "call b [ "+script.String()+"put z x ]")
	call.Signers, call.SealingKey = []string{testbed.Auditor, "alice"}, sealed.PublicKey(sealed.Secret{1: 1})
	if span := plannedAtB(w, call); span.HiddenHolds != limits.PlanChecks/2+1 {
		t.Errorf("got %v", span)
	}
}
