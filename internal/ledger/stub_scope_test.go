package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/wire"
)

func TestTheSameDelegatesSeeACallOnceItsIDIsOld(t *testing.T) {
	ids := newIDWorld(t)
	w := office{cutWorld(ids)}
	calling := func(method string) *wire.Delegate {
		return &wire.Delegate{Methods: []string{method}, ExpiresMs: teller().ExpiresMs}
	}
	grants := map[string]*wire.Delegate{
		"reader": reader("a/s/"), "part": reader("a/s/f"), "elsewhere": reader("a/t/"),
		"teller": teller(), "any": calling("a/s.*"), "other": calling("a/s.walk"), "others": calling("a/t.*"),
	}
	for name, grant := range grants {
		w.add("a", "alice/"+name, grant)
	}
	ids.send(ids.payment("pay"), 1, wire.Status_STATUS_COMMITTED)
	for _, old := range []bool{false, true} {
		var seeing []string
		for name := range grants {
			answer := w.asks("a", "alice/"+name, &wire.Query{Calls: []*wire.CallRef{{Submitter: "alice", Id: "pay"}}})
			if answer.Fault == nil {
				require.Equal(t, old, answer.Outcomes[0].Brief)
				seeing = append(seeing, name)
			}
		}
		require.ElementsMatch(t, []string{"reader", "teller", "any"}, seeing, "old: %t", old)
		ids.idle(10_000)
	}
}
