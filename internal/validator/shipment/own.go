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

// A shipper changes nothing on a shelf until its own archive has the block with which that shelf ends. A header's digest of the
// state covers every block before it, so the whole shelf is then of the ledger's own history. This needs no key, and holds in
// every format and epoch. If it has another block there, it ships nothing. If it can never tell, it begins a new shelf.

var errOtherHistory = errors.New("its folder in storage has blocks that its ledger lacks, so the machines may have been put " +
	"back: stop them, and run `calltree recover`. To go on without those blocks, move that folder, which its log names, out of " +
	"the storage, and keep it")

var errLocked = errors.New("its folder in storage is under a backup_key that it has never had, so its own may be out of date. " +
	"Put that secret key in backup_key and restart it, or move the folder, which its log names, out of the storage and keep it")

// errDoubt is why a shelf cannot be proved the ledger's own, and errAwaited is why it cannot yet.
var errDoubt, errAwaited = errors.New("it cannot prove that folder its own"), errors.New("its backup waits")

// IsProved reports whether the backup has answered, and the present shelf is known to be of the ledger's own history.
func (s *Shipper) IsProved() bool { return s.own.Load() && s.looked.Load() }

// prove surveys the shelf unless that is known to be the ledger's own, or the block with which it ends is still awaited.
func (s *Shipper) prove(ctx context.Context) error {
	if end := s.end.Load(); s.own.Load() && s.label().shelf != 0 || end != nil && errors.Is(s.compare(*end), errAwaited) {
		return nil
	}
	return s.survey(ctx)
}

// recognise sets own, or notes which block is awaited, or fails.
func (s *Shipper) recognise(ctx context.Context, c *Contents) error {
	if s.own.Load() {
		return nil
	}
	s.end.Store(nil)
	if !s.hasHadKeyOf(c.Label) {
		return errLocked
	}
	if err := s.refuseMixed(ctx, c); err != nil {
		return err
	}
	end, err := s.endOf(ctx, c)
	if err == nil && end.Height > 0 {
		err = s.compare(end)
	}
	if errors.Is(err, errAwaited) {
		s.end.Store(&end)
		return nil
	}
	s.mu.Lock()
	s.contents, s.unproven = nil, trouble{} // An earlier survey may be of another shelf.
	s.mu.Unlock()
	s.own.Store(err == nil)
	return err
}

// hasHadKeyOf keeps a machine that comes back with an old key, or with none, from storing the backup again under that.
func (s *Shipper) hasHadKeyOf(l Label) bool {
	return l.backup == 0 || l.backup == s.Shelf.Storage.KeyID() || s.Shelf.readNote().Key == l.keyName() ||
		slices.Contains(s.Shelf.Storage.RetiredKeyIDs(), l.backup)
}

// endOf returns the last block whose header a shelf shows, or the zero tip if it has no block. Only an earlier release ships past
// the last tip. A tip is ahead of its blocks, so a cut may give one up though it keeps all that the shelf has.
func (s *Shipper) endOf(ctx context.Context, c *Contents) (tip, error) {
	sources := c.sources(func(source) bool { return true })
	for _, from := range sources {
		if from.tip != nil {
			if isGivenUp(s.Handovers(), from.Point) && s.compare(*from.tip) != nil {
				continue
			}
			return *from.tip, nil
		}
		switch certificate, err := from.certificate(ctx, s.Shelf, from.Epoch); {
		case certificate != nil:
			return tipOf(from.Point, certificate.Header), nil
		case errors.Is(err, storage.ErrKey):
			return tip{}, fmt.Errorf("%w: it has no key for its last blocks", errDoubt)
		case err != nil && !isSpoilt(err):
			return tip{}, err
		}
	}
	listed, err := s.Shelf.listWritten(ctx, historyDir)
	if err == nil && len(sources)+len(listed.History) > 0 {
		err = fmt.Errorf("%w: nothing shows how it ends", errDoubt)
	}
	return tip{}, err
}

// compare fails unless the archive has the end of a shelf.
func (s *Shipper) compare(end tip) error {
	first, next := s.Archive.Span()
	header, err := s.Archive.Header(end.Height)
	mayCome := end.Height >= s.Archive.Floor() && (end.Height >= first || !s.Archive.Holding().Whole) && !s.pressed.Load()
	switch {
	case err == nil && tipOf(end.Point, header) == end:
		return nil
	case isGivenUp(s.Handovers(), end.Point):
		return fmt.Errorf("%w: a cut has given up block %d, with which it ends", errDoubt, end.Height)
	case err == nil:
		return fmt.Errorf("block %d: %w", end.Height, errOtherHistory)
	case end.Height < next && !mayCome:
		return fmt.Errorf("%w: it does not keep block %d, with which that ends", errDoubt, end.Height)
	}
	err = fmt.Errorf("%w until it has block %d itself, with which that ends. "+
		"If it never will, move its folder in storage away, and keep it", errAwaited, end.Height)
	s.note(&s.unproven, err)
	return err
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
