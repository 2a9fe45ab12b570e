package blockpath

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestOnlyCommitsThatTheFormatWouldDropAreKeptOutOfItsBlocks(t *testing.T) {
	vote := &ledgerpb.Vote{Asks: slices.Repeat([]*ledgerpb.Ask{{Port: "fx"}}, limits.PortAsks)}
	for _, c := range []struct {
		format         uint32
		votes, commits int
		taken          bool
	}{{7, 900, 1, false}, {7, 900, 0, true}, {7, 100, 1, true}, {limits.Format, 900, 1, true}} {
		w := newWorldIn(t, c.format)
		v := w.cash.seat(w.cash.leader)
		known := v.view.Peers["fx"]
		batch := encode(&ledgerpb.Batch{
			Version: limits.Version, Commits: make([]uint64, c.commits), Counted: make([]uint32, c.commits),
			Votes: slices.Repeat([]*ledgerpb.Vote{vote}, c.votes),
		})
		at := standing{w.cash.View().Peers["fx"].Received, w.cash.View().Peers["fx"].Chain}
		check := streamCheck{validators: known.Validators, executed: at, held: at, view: v.view}
		found, err := v.carrier.checkDelivery(w.deliveryFromFx(testbed.Quorum, batch), check)
		require.NoError(t, err)
		require.Equal(t, c.taken, len(found.batches) == 1, "%+v", c)
	}
}
