package released

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// The ledger fits a port's reply, and its list of setbacks, to its asker. Anybody's program may read the rest, and would refuse
// a later field.
func TestOnlyAnswersHaveGainedCertifiedFieldsSinceFormat7(t *testing.T) {
	seen := map[*growth]bool{nil: true}
	var walk func(*growth)
	walk = func(g *growth) {
		if seen[g] || g.message.FullName() == "calltree.v1.PortReply" {
			return
		}
		seen[g] = true
		for number, inner := range g.fields {
			name := g.message.Fields().ByNumber(number).FullName()
			require.True(t, inner != nil || name == "calltree.v1.Answer.set_back_from_ms", "programs of format 7 would refuse %s", name)
			walk(inner)
		}
	}
	for _, message := range []proto.Message{
		new(wire.Leaf), new(wire.Header), new(wire.Receipt), new(wire.Excerpt), new(wire.Genesis), new(wire.LedgerGenesis),
		new(wire.Trace), new(wire.Call),
	} {
		walk(growthOf(7, message))
	}
}

func TestWithoutLeavesTheMessageAsItWas(t *testing.T) {
	whole := &wire.Inspection{Ports: []*wire.PortStatus{{Held: 1}, {Held: 2, UnheardMs: 3}}}
	require.True(t, proto.Equal(&wire.Inspection{Ports: []*wire.PortStatus{{Held: 1}, {Held: 2}}}, Without(7, whole)))
	require.EqualValues(t, 3, whole.Ports[1].UnheardMs)
	require.Same(t, whole, Without(8, whole))
}
