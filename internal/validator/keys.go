package validator

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/validator/keyindex"
)

const (
	keysDir    = "record-index"
	indexEvery = 5 * time.Second
)

// indexKeys keeps the index of records' versions up with the archive. Without it they are only slower to find.
func (n *node) indexKeys(ctx context.Context, index *keyindex.Index) error {
	failing := false
	for ticks := time.Tick(indexEvery); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		b := backend{n}
		if view, past := b.View(), b.Archive(); view != nil && past != nil && b.Health().Answers() {
			err := index.Extend(ctx, view.CutDigest, past)
			if err != nil && !failing && ctx.Err() == nil {
				n.Log.Warn("could not index the versions of records", "error", err)
			}
			failing = err != nil
		}
	}
}

// stored returns a key's committed value.
func (n *node) stored(key string) (value hold.Value, err error) {
	err = n.peek(func(r *replica) { value = slices.Clone(r.store.Get(key)) })
	return value, err
}
