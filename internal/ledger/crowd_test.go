package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// hopAll gives each ledger one block, with the calls for it and what was sent to it in earlier hops. It returns the new outcomes.
func (w *world) hopAll(calls ...*wire.Call) (decided []*wire.Outcome) {
	w.nowMs += 50
	var payloads []*wire.Payload
	for _, l := range w.ledgers[:4] {
		payload := &wire.Payload{Deliveries: l.Undelivered(w.ledgers[:4])}
		for _, call := range calls {
			if w.ledger(call.Method) == l {
				payload.Calls = append(payload.Calls, testbed.SignCall(call, w.outcomes[call.Id].GetAttempt()+1))
			}
		}
		payloads = append(payloads, payload)
	}
	for i, payload := range payloads {
		for _, leaf := range w.block(w.ledgers[i], payload).Leaves {
			if outcome := leaf.GetOutcome(); outcome != nil {
				decided = append(decided, outcome)
			}
		}
	}
	return decided
}

func TestReadersBehindARunOfWritersAreNotTurnedAway(t *testing.T) {
	w := newWorld(t, `b k "0"`, nil)
	for hop := range 120 {
		var calls []*wire.Call
		if hop%12 == 0 {
			calls = append(calls, w.call(fmt.Sprint("w", hop), "a", "call b [ put k 1 ] call c [ claim ]"))
		}
		for n := range 20 {
			calls = append(calls, w.call(fmt.Sprint(hop, "-", n), "a", "call b [ get k ] call c [ claim ] call d [ claim ]"))
		}
		for _, outcome := range w.hopAll(calls...) {
			if outcome.Fault != nil {
				t.Fatal(describe(outcome))
			}
		}
	}
}
