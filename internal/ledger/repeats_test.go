package ledger_test

import (
	"bytes"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestStartsForetellsWhatABlockCountsAndChangesNothing(t *testing.T) {
	w := newIDWorld(t)
	a := w.ledger("a")
	w.idle(2000)
	paid, clash, refused := w.payment("paid"), w.payment("paid"), w.payment("refused")
	dry, expired := w.payment("dry"), w.payment("dry")
	clash.Args = append(clash.Args, ' ')
	refused.ExpiresMs = w.nowMs + 2*limits.LifetimeMs
	dry.DryRun, expired.DryRun, expired.ExpiresMs = true, true, 1
	for i, c := range []struct {
		call    *wire.Call
		attempt uint32
		starts  bool
	}{
		{paid, 1, true}, {paid, 1, false}, {paid, 2, false}, {clash, 1, false},
		{refused, 1, true}, {refused, 1, false}, {refused, 2, true}, {refused, 1, false},
		{dry, 1, true}, {dry, 1, false}, {dry, 2, true}, {expired, 3, false},
	} {
		raw, before := testbed.SignCall(c.call, c.attempt), a.Save()
		call, err := request.ParseCall(testbed.Consortium, raw)
		if err != nil {
			t.Fatal(err)
		}
		starts, same := a.Starts(call), bytes.Equal(a.Save(), before)
		if started := w.block(a, &wire.Payload{Calls: [][]byte{raw}}).Started > 0; starts != c.starts || started != c.starts || !same {
			t.Errorf("call %d: foretold %t, started %t, want %t; the state is the same: %t", i, starts, started, c.starts, same)
		}
	}
}
