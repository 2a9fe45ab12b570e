package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A trial that is given up changes no result, so only a count shows that threads are of any use.
func TestPaymentsStandSideBySide(t *testing.T) {
	const payments = 100
	for _, afterCut := range []bool{false, true} {
		var state strings.Builder
		for n := range payments {
			fmt.Fprintf(&state, "a f%d 10\nb f%d 10\n", n, n)
		}
		w := cutWorld{newWorld(t, state.String()+"a pool 0\nb pool 1000\n", nil)}
		w.ledgers = w.ledgers[:4]
		w.run()
		a, b := w.ledger("a"), w.ledger("b")
		if afterCut {
			w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
			w.accept(must(b.Cut(b.Checkpoint(), ledger.CutTerms{})), "a", "c", "d")
		}
		for _, l := range w.ledgers {
			l.Config.Crew = testbed.Crew{Size: 4}
			require.NoError(t, l.Restart(l.Checkpoint()))
		}
		stand := func(l *testbed.Ledger, payload *wire.Payload, want int, what string) {
			t.Helper()
			payload.Deliveries = l.Undelivered(w.ledgers)
			require.Equal(t, ledger.Trials{Tried: want, Accepted: want}, w.block(l, payload).Trials, "%s, after a cut: %t", what, afterCut)
		}
		sign := func(prefix, script string) *wire.Payload {
			payload := &wire.Payload{}
			for n := range payments {
				payload.Calls = append(payload.Calls, w.sign(w.call(fmt.Sprint(prefix, n), "a", fmt.Sprintf(script, n)), 1))
			}
			return payload
		}
		w.submit(w.call("first", "a", "spend 5000 call b [ spend 5000 ]")) // Only the first strand gives a member its lanes.
		w.run()
		stand(a, sign("local", "pay add f%d -1 add pool 1"), payments, "payments on one ledger")
		stand(a, sign("remote", "pay add f%d -1 add pool 1 call b [ pay add pool -1 add f%[1]d 1 ]"), payments, "attempts")
		stand(b, &wire.Payload{}, payments, "calls")
		stand(a, &wire.Payload{}, 2*payments, "results and votes")
		stand(b, &wire.Payload{}, payments, "commits")
		require.Equal(t, []string{"200", "900"}, []string{a.State()["s/pool"], b.State()["s/pool"]})
	}
}
