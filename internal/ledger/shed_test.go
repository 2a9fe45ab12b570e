package ledger_test

import (
	"fmt"
	"testing"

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
