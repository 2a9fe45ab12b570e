package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// shipmentsAhead is how many objects of a log are fetched at once.
const shipmentsAhead = 16

// Shipped returns a source for each validator that has shipped its backup to some storage.
func (c Config) Shipped(ctx context.Context, from *storage.Storage) (sources []*Source, err error) {
	shelves, foreign, err := shipment.Shelves(ctx, from, c.Ledger.Consortium, c.name())
	switch {
	case err != nil:
		return nil, err
	case len(shelves) == 0 && foreign:
		return nil, fmt.Errorf("%s holds the backup of another consortium's ledger %s", from, c.name())
	case len(shelves) == 0:
		return nil, fmt.Errorf("%s holds no backup of ledger %s", from, c.name())
	}
	for _, shelf := range shelves {
		contents, err := shelf.List(ctx)
		if err != nil {
			return nil, err
		}
		sources = append(sources, shelfSource(shelf, contents))
	}
	return sources, nil
}

func shelfSource(shelf shipment.Shelf, contents *shipment.Contents) *Source {
	s := &Source{Name: fmt.Sprintf("the backup that %.80s shipped to %s", shelf.Validator(), shelf.Storage)}
	s.Owner = shelf.Validator()
	for _, at := range contents.Checkpoints {
		s.checkpoints = append(s.checkpoints, checkpoint{at, s, func(ctx context.Context, dir string) (vouched, error) {
			return loadShipped(ctx, shelf, at, dir)
		}})
	}
	for _, span := range contents.History {
		read := func(ctx context.Context) ([]byte, error) { return shelf.Segment(ctx, span) }
		s.history = append(s.history, segment{Span: span, source: s, read: read})
	}
	s.reach = contents.End()
	s.Claimed = s.reach.Height
	s.blocks = func(ctx context.Context, after uint64, set *wire.ValidatorSet) iter.Seq2[*nodepb.CertifiedBlock, error] {
		run := shipment.Following(contents.Log, shipment.Point{Epoch: set.GetEpoch(), Height: after})
		return shippedBlocks(ctx, shelf, run, after+1)
	}
	return s
}

func loadShipped(ctx context.Context, shelf shipment.Shelf, at shipment.Point, dir string) (_ vouched, err error) {
	manifest, err := shelf.Manifest(ctx, at)
	if err != nil {
		return vouched{}, err
	}
	state, err := store.OpenQuietly(dir, cacheBytes)
	if err != nil {
		return vouched{}, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	record, err := shelf.Load(ctx, at, manifest, state)
	if err != nil {
		return vouched{}, err
	}
	return vouched{manifest.Shipper, manifest.Certificate}, state.Commit(state.Freeze(), record)
}

func shippedBlocks(
	ctx context.Context, shelf shipment.Shelf, run []shipment.Span, next uint64,
) iter.Seq2[*nodepb.CertifiedBlock, error] {
	return func(yield func(*nodepb.CertifiedBlock, error) bool) {
		fetch := func(ctx context.Context, n int) ([]*nodepb.CertifiedBlock, error) { return shelf.Blocks(ctx, run[n]) }
		fetched := 0
		for blocks, err := range shipment.Ahead(ctx, len(run), shipmentsAhead, fetch) {
			if err != nil {
				yield(nil, err)
				return
			}
			span := run[fetched]
			for _, block := range blocks[next-span.First:] {
				if !yield(block, nil) {
					return
				}
			}
			fetched, next = fetched+1, span.End
		}
	}
}
