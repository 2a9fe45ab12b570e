package orders

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/wire"
)

func TestOnlyAQuorumThatAgreesChangesWhatIsLeftOut(t *testing.T) {
	b := New(&wire.Port{Witnesses: []string{"a", "b", "c", "liar"}}, 0, 0)
	audit := func(seat int, reconciles bool, leftOut ...string) {
		b.TakeAudit(seat, &wire.PortAudit{Review: b.Review, Reconciles: reconciles, LeftOut: leftOut})
		b = Restore(b.Save())
	}
	audit(0, false)
	audit(1, false, "USD")
	audit(2, false)
	require.True(t, b.Stopped())

	audit(0, true, "USD")
	audit(1, true, "USD")
	audit(3, true)
	require.True(t, b.Stopped())
	earlier := b.Review
	audit(2, true, "USD")
	require.False(t, b.Stopped())

	for seat := range 3 {
		b.TakeAudit(seat, &wire.PortAudit{Review: earlier, Reconciles: true})
	}
	audit(0, true)
	audit(0, true, "USD")
	audit(1, true)
	audit(3, true)
	require.Equal(t, []string{"USD"}, b.LeftOut)
	audit(2, true)
	require.Empty(t, b.LeftOut)
}
