package client_test

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
)

// These tests are of what a copy of the state needs from listings and changes together.

func blocksWithAnything(t *testing.T, blocks iter.Seq2[*client.ChangedBlock, error]) (all []*client.ChangedBlock) {
	for block, err := range blocks {
		require.NoError(t, err)
		if !block.IsEmpty() {
			all = append(all, block)
		}
	}
	return all
}

func TestAListingCanPassOverWhatTheChangesLeaveOut(t *testing.T) {
	t.Parallel()
	b := newBank(t, 0)
	c, ctx := b.client(), patient(t)
	b.endorse(`{"count":1,"holder":"panic"}`)
	b.endorse(`{"first":1,"count":1,"holder":"bob"}`)
	first := blocksWithAnything(t, c.Changes(ctx, bob, "cash", client.ChangeRange{Streams: true}))[0]
	require.True(t, first.ListAgain == client.NoVerdict && first.OnlyUnreadable && first.LogsInTurn)

	listing := client.Listing{Prefix: "cash/bills/bill/"}
	require.ErrorIs(t, firstError(c.List(ctx, bob, listing)), client.ErrRejected)
	listing.SkipUnjudged = true
	var keys []string
	for page, err := range c.List(ctx, bob, listing) {
		require.NoError(t, err)
		for _, value := range page.Values {
			keys = append(keys, value.Key)
		}
	}
	require.Equal(t, []string{"cash/bills/bill/1"}, keys)
}
