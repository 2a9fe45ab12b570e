package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestOnlyAnAskerThatStatesItsFormatIsToldOfSetbacks(t *testing.T) {
	w := newOffice(t, "a f 10")
	a := w.ledger("a")
	w.skew["a"] = 300_000
	w.block(a, &wire.Payload{})
	peakMs := a.View().TimeMs
	w.skew["a"] = 0
	w.setBack("a")
	require.EqualValues(t, 1, a.View().Setbacks)
	told := w.asks("a", testbed.Auditor, &wire.Query{Head: "s/f", Format: limits.Format})
	require.Equal(t, []int64{peakMs}, told.SetBackFromMs)
	earlier := w.asks("a", testbed.Auditor, &wire.Query{Head: "s/f"})
	require.True(t, earlier.Head != nil && earlier.SetBackFromMs == nil, earlier)
}
