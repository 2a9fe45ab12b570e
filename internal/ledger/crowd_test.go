package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const hopMs = 50

// hop gives each ledger one block, with the calls for it and what was sent to it in earlier hops. It returns the new outcomes.
func (w *world) hop(calls ...*wire.Call) (decided []*wire.Outcome) {
	w.nowMs += hopMs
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

// The record is held for four hops, so it can serve five deals a second. It is offered sixty, and their retries.
func TestARecordThatIsOfferedTooMuchKeepsItsRate(t *testing.T) {
	for _, lock := range []string{"update", "get"} {
		w, calls, retries := newWorld(t, `b k "0"`, nil), map[string]*wire.Call{}, map[int64][]*wire.Call{}
		var commits, refusals, late int
		for hop := range int64(240) {
			w.restarts = hop%2 == 0
			offered := retries[hop]
			for n := range 3 {
				call := w.call(fmt.Sprint(hop, "-", n), "a", "call b [ "+lock+" k put k 1 ] call c [ claim ]")
				call.DeadlineMs, calls[call.Id], offered = 3000, call, append(offered, call)
			}
			if hop%20 == 0 {
				offered[len(offered)-1].Signers = []string{"bob"}
			}
			for _, outcome := range w.hop(offered...) {
				if again := hop + 1 + outcome.Fault.GetRetryAfterMs()/hopMs; outcome.Fault != nil && outcome.Attempt < 3 {
					retries[again] = append(retries[again], calls[outcome.Id])
				}
				switch {
				case hop < 120:
				case outcome.Fault == nil:
					commits++
				case outcome.Signers[0] == "bob":
					t.Errorf("bob, who sends little, was crowded out: %s", describe(outcome))
				case outcome.Fault.Cause == string(reason.Crowded) && outcome.Fault.RetryAfterMs == 1000 &&
					outcome.DecidedMs-outcome.StartedMs <= 2*hopMs:
					refusals++
				default:
					late++
				}
			}
		}
		if commits < 29 || refusals < 300 || late > 0 {
			t.Errorf("with %s, in the last 6 s, %d deals committed, %d were refused at once, and %d later", lock, commits, refusals, late)
		}
	}
}

func TestReadersBehindARunOfWritersAreNotTakenForACrowd(t *testing.T) {
	w := newWorld(t, `b k "0"`, nil)
	for hop := range 120 {
		var calls []*wire.Call
		if hop%12 == 0 {
			calls = append(calls, w.call(fmt.Sprint("w", hop), "a", "call b [ put k 1 ] call c [ claim ]"))
		}
		for n := range 20 {
			calls = append(calls, w.call(fmt.Sprint(hop, "-", n), "a", "call b [ get k ] call c [ claim ] call d [ claim ]"))
		}
		for _, outcome := range w.hop(calls...) {
			if outcome.Fault != nil {
				t.Fatal(describe(outcome))
			}
		}
	}
}
