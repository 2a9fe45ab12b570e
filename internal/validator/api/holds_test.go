package api

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func TestRepliesOfHoldsAreCutByBytes(t *testing.T) {
	holds := slices.Repeat([]*wire.HoldDetail{{WaitingFor: strings.Repeat("x", 4000)}}, 2*limits.APIHolds)
	sent := 0
	require.NoError(t, sendHolds(holds, func(part *wire.HoldsResponse) error {
		require.Less(t, part.SizeVT(), limits.APIReplyBytes)
		sent += len(part.Holds)
		return nil
	}))
	require.Equal(t, len(holds), sent)
}

func TestOneLongListOfHoldsIsSentAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const askers = 3
		var begun, sent atomic.Int64
		turn, reading := make(place, 1), make(chan struct{})
		ask := func(holds int) {
			list := func() ([]*wire.HoldDetail, error) { return slices.Repeat([]*wire.HoldDetail{{}}, holds), nil }
			err := turn.serveHolds(t.Context(), list, func(part *wire.HoldsResponse) error {
				begun.Add(1)
				<-reading
				sent.Add(int64(len(part.Holds)))
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		}
		for range askers {
			go ask(longList)
		}
		go ask(1)
		synctest.Wait()
		lists := begun.Load()
		close(reading)
		synctest.Wait()
		require.EqualValues(t, 2, lists, "one long list and the short one")
		require.EqualValues(t, askers*longList+1, sent.Load())
	})
}
