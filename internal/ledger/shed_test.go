package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Each block takes 50 ms and has room for about one costly run.
func TestLastingOverloadCommitsAsManyCostlyTreesAsALightLoad(t *testing.T) {
	for name, script := range map[string]string{
		"at the root":      "spend 400000 call a [ spend 400000 ] call b [ ] call a [ spend 400000 ] spend 400000",
		"at a participant": "call b [ spend 400000 call a [ ] spend 400000 ]",
	} {
		committed := func(every int) (count int) {
			w := newWorld(t, "", nil)
			a, b, from := w.ledger("a"), w.ledger("b"), w.nowMs+15_000
			for n := range 600 {
				w.nowMs += 50
				if n%every == 0 {
					w.submit(w.call(fmt.Sprint("t", n), "a", script))
				}
				if !w.deliver(a, b) {
					w.block(b, &wire.Payload{})
				}
				w.deliver(b, a)
				w.log, w.executed = nil, nil
			}
			for _, outcome := range w.outcomes {
				if outcome.GetStatus() == wire.Status_STATUS_COMMITTED && outcome.GetDecidedMs() > from {
					count++
				}
			}
			return count
		}
		if light, heavy := committed(4), committed(1); light == 0 || heavy < light {
			t.Errorf("%s: %d trees committed in the last 15 s under overload, and %d under a quarter of that load", name, heavy, light)
		}
	}
}

func TestLastingOverloadKeepsFewCallsWaitingAndALaterBurstMayWaitLong(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	offer := func(prefix string, blocks, sending, each int) {
		for n := range blocks {
			w.nowMs += 200
			payload := &wire.Payload{}
			for i := 0; i < each && n < sending; i++ {
				payload.Calls = append(payload.Calls, testbed.SignCall(w.call(fmt.Sprint(prefix, n, "-", i), "a", "spend 400000"), 1))
			}
			w.block(w.ledger("a"), payload)
		}
	}
	const each = 3
	offer("lasting", 100, 100, each)
	if waiting := 100*each - len(w.outcomes); waiting > 10*each {
		t.Errorf("after 20 s of overload, %d calls are waiting, and %d come in a second", waiting, 5*each)
	}
	offer("", 15, 0, 0)
	clear(w.outcomes)
	offer("burst", 30, 1, 25)
	for i := range 25 {
		if id := fmt.Sprint("burst0-", i); !w.committed(id) {
			t.Fatalf("a burst of five seconds' work, after the overload: %v", w.outcomes[id])
		}
	}
}
