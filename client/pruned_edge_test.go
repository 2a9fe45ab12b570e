package client_test

import (
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
)

func TestACursorAtTheEndOfTheLastPrunedBlockMissesNothing(t *testing.T) {
	t.Parallel()
	b := newBank(t, 64<<10)
	c, ctx := b.client(), patient(t)
	ends := map[uint64]client.Cursor{}
	oldest := func() uint64 {
		first, next := b.archive.Span()
		for height := max(first, uint64(len(ends))+1); height < next; height++ {
			ends[height], _, _ = c.Bookmark(ctx, bob, "cash", client.AfterHeight(height))
		}
		return first
	}
	for oldest() < 3 {
		b.credit("bob", slices.Repeat([]int64{1}, 50)...)
	}
	// Each returns the height of the first thing that it is given.
	for name, read := range map[string]func(client.Cursor) (uint64, error){
		"changes": func(from client.Cursor) (uint64, error) {
			block, err := first(c.Changes(ctx, bob, "cash", client.ChangeRange{From: from}), new(client.ChangedBlock))
			return block.At.Height, err
		},
		"events": func(from client.Cursor) (uint64, error) {
			entry, err := first(c.History(ctx, bob, "cash", client.Range{From: from}), client.Entry{})
			if err != nil {
				return 0, err
			}
			return entry.Header().Height, nil
		},
		"statement": func(from client.Cursor) (uint64, error) {
			sheet, _, err := statement(ctx, c, client.Period{From: client.Bound{Cursor: from}})
			if err != nil {
				return 0, err
			}
			return sheet.Changes[0].Height, nil
		},
	} {
		var edge, got uint64
		var err error
		for edge != oldest() { // A query makes a block, which may prune more.
			edge = oldest()
			got, err = read(ends[edge-1])
		}
		require.NotEmpty(t, ends[edge-1].Mark)
		if err != nil || got != edge {
			t.Errorf("%s began at %d, and not at %d: %v", name, got, edge, err)
		}
		_, err = read(ends[edge-2])
		require.Equal(t, client.CodePruned, codeOf(err), name)
	}
}

// first returns a sequence's first item, or a stand-in with its error.
func first[T any](items iter.Seq2[T, error], none T) (T, error) {
	for item, err := range items {
		if err != nil {
			return none, err
		}
		return item, nil
	}
	return none, errors.New("there is nothing")
}
