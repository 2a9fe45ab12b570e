package shipment

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/wire"
)

// A shipper adds, replaces and deletes no block on its shelf until its own archive has the block with which that shelf ends.
// A header's digest of the state covers every block before it, so the whole shelf is then of the ledger's own history. This needs
// no key, and holds in every format and epoch. Two ends cannot be compared, and pass: one that a cut of this ledger has given
// up, and one that the archive has pruned.

var errOtherHistory = errors.New("its folder in storage has blocks that its ledger lacks, so the machines may have been put " +
	"back: stop them, and run `calltree recover`. To go on without those blocks, move that folder, which its log names, out of " +
	"the storage, and keep it")

// recognise notes how a shelf ends, unless it is known to be the ledger's own. It fails if that block is of another history.
func (s *Shipper) recognise(ctx context.Context, c *Contents) error {
	if s.own.Load() {
		return nil
	}
	if err := s.refuseMixed(ctx, c); err != nil {
		return err
	}
	end, err := s.endOf(ctx, c)
	if err != nil {
		return err
	}
	s.end.Store(&end)
	return s.compareEnd()
}

// endOf returns the last block whose header a shelf shows, or the zero tip. Only an earlier release ships past the last tip.
func (s *Shipper) endOf(ctx context.Context, c *Contents) (tip, error) {
	for _, from := range c.sources(func(source) bool { return true }) {
		if from.tip != nil {
			return *from.tip, nil
		}
		switch certificate, err := from.certificate(ctx, s.Shelf, from.Epoch); {
		case certificate != nil:
			return tipOf(from.Point, certificate.Header), nil
		case s.Shelf.Storage.WriteOnly() && (errors.Is(err, storage.ErrKey) || errors.Is(err, storage.ErrUnreachable)):
			return c.lastTip(), s.refuseUnread(c)
		case err != nil && !isSpoilt(err):
			return tip{}, err
		}
	}
	return tip{}, nil
}

// compareEnd sets own if the archive has the end of the shelf, and fails if it has another block there. Otherwise it waits.
func (s *Shipper) compareEnd() error {
	end := s.end.Load()
	if s.own.Load() || end == nil {
		return nil
	}
	if end.Height > 0 && !isGivenUp(s.Handovers(), end.Point) {
		_, next := s.Archive.Span()
		switch header, err := s.Archive.Header(end.Height); {
		case err == nil && tipOf(end.Point, header) != *end:
			return fmt.Errorf("block %d: %w", end.Height, errOtherHistory)
		case err != nil && (end.Height >= next || end.Height >= s.Archive.Floor() && !s.Archive.Holding().Whole):
			s.note(&s.unproven, fmt.Errorf("its backup waits until it has block %d itself, with which that ends. "+
				"If it never will, move its folder in storage away, and keep it", end.Height))
			return nil
		}
	}
	s.note(&s.unproven, nil)
	s.own.Store(true)
	return nil
}

// isGivenUp reports whether a cut has gone back before a block of an earlier epoch.
func isGivenUp(handovers []*wire.Certificate, at Point) bool {
	return slices.ContainsFunc(cutsOf(handovers), func(cut Point) bool { return cut.Epoch > at.Epoch && cut.Height <= at.Height })
}

// cutsOf returns the height of each cut, with the epoch that it begins.
func cutsOf(handovers []*wire.Certificate) (cuts []Point) {
	for epoch, handover := range handovers {
		var header wire.Header
		if proto.Unmarshal(handover.GetHeader(), &header) == nil && header.Cut != nil {
			cuts = append(cuts, Point{uint64(epoch) + 1, header.Height})
		}
	}
	return cuts
}
