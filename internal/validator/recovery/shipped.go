package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/internal/validator/store"
)

// shipmentsAhead is how many objects of a log are fetched at once.
const shipmentsAhead = 16

// ErrNoBackup means that a storage has nothing of the ledger.
var ErrNoBackup = errors.New("no backup of this ledger is there")

// Shipped returns a source for each validator that has shipped its backup to some storage, but for those that are named.
func (c Config) Shipped(ctx context.Context, from *storage.Storage, without []string) (sources []*Source, err error) {
	shelves, foreign, err := shipment.Shelves(ctx, from, c.Founding, c.name())
	switch {
	case err != nil:
		return nil, c.halting(err)
	case len(shelves) == 0 && foreign:
		return nil, fmt.Errorf("%w, only that of another consortium's ledger %s, or of another founding", ErrNoBackup, c.name())
	case len(shelves) == 0:
		return nil, ErrNoBackup
	}
	for _, shelf := range shelves {
		if slices.Contains(without, shelf.Validator()) {
			continue
		}
		contents, err := shelf.List(ctx)
		if err != nil {
			return nil, c.halting(err)
		}
		source := c.shelfSource(shelf, contents)
		if source.Locked, err = shelf.IsLocked(ctx, contents); IsOutage(err) {
			return nil, c.halting(err)
		}
		if source.Locked {
			source.Shown = source.reach
		} else if err := source.readLatest(ctx, shelf, contents); err != nil {
			return nil, c.halting(err)
		}
		sources = append(sources, source)
	}
	return sources, nil
}

// halting returns an error as it is, and ends the recovery if it is an outage.
func (c Config) halting(err error) error {
	if IsOutage(err) {
		c.Halt(err)
	}
	return err
}

// NameOf returns the name that a shelf has as a source.
func NameOf(shelf shipment.Shelf) string {
	return fmt.Sprintf("the backup that %.80s shipped to %s", shelf.Name(), shelf.Storage)
}

// Storage names the storage of a shipped backup, and is empty for any other source.
func (s *Source) Storage() string { return s.storage }

// IsBeside reports whether it is another backup in the same storage as a shipped one.
func (s *Source) IsBeside(shipped *Source) bool { return s != shipped && s.storage == shipped.storage }

func (c Config) shelfSource(shelf shipment.Shelf, contents *shipment.Contents) *Source {
	s := &Source{
		Name: NameOf(shelf), Owner: shelf.Validator(), Claimed: contents.End().Height, reach: contents.End(),
		storage: shelf.Storage.String(), historyFrom: contents.Label.HistoryFrom, floors: contents.Label.Floors,
	}
	// A shipper deletes a checkpoint and its log only after it has shipped a newer one.
	weigh := func(ctx context.Context, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			isNew := func(at shipment.Point) bool { return !slices.Contains(contents.Checkpoints, at) }
			if now, unlisted := shelf.List(ctx); unlisted != nil {
				err = unlisted
			} else if slices.ContainsFunc(now.Checkpoints, isNew) {
				err = fmt.Errorf("%s: %w", s.Name, errOvertaken)
			}
		}
		return c.halting(err)
	}
	for _, at := range contents.Checkpoints {
		s.checkpoints = append(s.checkpoints, checkpoint{at, s, func(ctx context.Context, dir string) (vouched, error) {
			claim, err := loadShipped(ctx, shelf, at, dir)
			return claim, weigh(ctx, err)
		}})
	}
	for _, span := range contents.History {
		s.history = append(s.history, segment{Span: span, source: s, read: func(ctx context.Context) ([]byte, error) {
			stored, err := shelf.Segment(ctx, span)
			return stored, c.halting(err)
		}})
	}
	s.blocks = func(ctx context.Context, after uint64, set voters) iter.Seq2[*nodepb.CertifiedBlock, error] {
		run := shipment.Following(contents.Log, shipment.Point{Epoch: set.GetEpoch(), Height: after})
		return func(yield func(*nodepb.CertifiedBlock, error) bool) {
			for block, err := range shippedBlocks(ctx, shelf, contents.Label, run, after+1) {
				if !yield(block, weigh(ctx, err)) {
					return
				}
			}
		}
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
	ctx context.Context, shelf shipment.Shelf, label shipment.Label, run []shipment.Span, next uint64,
) iter.Seq2[*nodepb.CertifiedBlock, error] {
	return func(yield func(*nodepb.CertifiedBlock, error) bool) {
		fetch := func(ctx context.Context, n int) ([]*nodepb.CertifiedBlock, error) {
			return shelf.ListedBlocks(ctx, label, run[n])
		}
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
