package shipment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/wire"
)

var errUnread = errors.New("it cannot read how one of its folders in storage ends, so its backup does not show whether the " +
	"ledger has been put back. Add that folder's secret key to backup_key and restart it, or move the folder, which its log " +
	"names, out of the storage and keep it")

// answer is the last certificate that a shelf has of some epoch, and the place where it was found.
type answer struct {
	certificate *wire.Certificate
	at          Point
}

// lookBack shows the validator how far its epoch had come by its backup, of which it is given the present shelf's contents. The
// backup has not answered until each of the validator's shelves has been read. One that it has no key for holds up nothing else.
func (s *Shipper) lookBack(ctx context.Context, present *Contents) error {
	if s.Found == nil || s.looked.Load() {
		return nil
	}
	last, err := s.readShelves(ctx, present)
	if errors.Is(err, errUnread) {
		if s.note(&s.unread, errUnread) {
			s.Log.Warn("its backup cannot answer", "error", err)
		}
		return nil
	} else if err != nil {
		return err
	}
	s.note(&s.unread, nil)
	s.looked.Store(true)
	s.Found(last.certificate)
	return nil
}

func (s *Shipper) readShelves(ctx context.Context, present *Contents) (last answer, err error) {
	shelves, err := s.Shelf.ofOwner(ctx)
	if err != nil {
		return last, err
	}
	s.mu.Lock()
	epoch := s.saved.Epoch
	s.mu.Unlock()
	for _, shelf := range shelves {
		c := present
		if shelf.Dir != s.Shelf.Dir {
			if c, err = shelf.listWritten(ctx, labelDir, stateDir, logDir, tipDir); err != nil {
				return last, err
			}
		} else if s.own.Load() {
			continue
		}
		var found answer
		noted, err := s.lineFor(ctx, shelf, c)
		if errors.Is(err, errRival) || errors.Is(err, errLaterEpoch) {
			if end, err := s.otherEndOn(ctx, shelf, c, noted); err != nil {
				return last, fmt.Errorf("%s: %w", shelf.Dir, err)
			} else if end.certificate != nil {
				return end, nil
			}
		}
		if err == nil || errors.Is(err, errLaterEpoch) {
			found, err = shelf.lastCertificate(ctx, c, epoch)
		}
		if err != nil && !errors.Is(err, errRival) {
			return last, fmt.Errorf("%s: %w", shelf.Dir, err)
		}
		if found.certificate != nil && (last.certificate == nil || found.at.Compare(last.at) >= 0) {
			last = found
		}
	}
	return last, nil
}

// otherEndOn looks, on a shelf whose last handover the ledger lacks, for the one at which the two have parted since the ledger's
// last cut. That is signed by validators that both have had. A rival cut's shelf has none.
func (s *Shipper) otherEndOn(ctx context.Context, shelf Shelf, c *Contents, noted line) (answer, error) {
	handovers := s.Handovers()
	var epoch uint64
	if cuts := cutsOf(handovers); len(cuts) > 0 {
		epoch = cuts[len(cuts)-1].Epoch
	}
	for ; s.IsOtherEnd != nil && epoch < min(noted.epoch, uint64(len(handovers))); epoch++ {
		if end, err := shelf.lastCertificate(ctx, c, epoch); err != nil || s.IsOtherEnd(end.certificate) {
			return end, err
		}
	}
	return answer{}, nil
}

// isSpoilt reports whether a read has failed for a reason that no later attempt would change.
func isSpoilt(err error) bool {
	return isUnreadable(err) || errors.Is(err, errDamaged) || errors.Is(err, errForged) || errors.Is(err, fs.ErrNotExist)
}

// lastCertificate passes over damaged objects, which nobody can read. But once a name shows that a cut has ended the epoch,
// nothing from before that cut will do.
func (s Shelf) lastCertificate(ctx context.Context, c *Contents, epoch uint64) (answer, error) {
	var unread error
	isCut := slices.Contains(c.cuts, cutName(epoch))
	if isCut {
		if cut, err := s.getCertificate(ctx, cutName(epoch)); !isSpoilt(err) {
			return answer{cut, Point{Epoch: epoch + 1}}, err
		}
		unread = errUnread
	}
	lowest := min(epoch, c.End().Epoch) // A shelf that ends in an earlier epoch may be locked too.
	mayAnswer := func(from source) bool {
		isCheckpoint := from.log == nil && from.tip == nil
		return from.Epoch == lowest && !isCut || from.Epoch > epoch && isCheckpoint
	}
	for _, from := range c.sources(mayAnswer) {
		last, err := from.certificate(ctx, s, epoch)
		switch {
		case errors.Is(err, storage.ErrKey) && !s.hasKeyAt(c.Label, from.Point):
			unread = errUnread
			if from.Epoch == lowest {
				return answer{}, unread
			}
		case last != nil || err != nil && !isSpoilt(err):
			return answer{last, from.Point}, err
		}
	}
	return answer{}, unread
}

// source is a tip, the end of an object of the log, or else a checkpoint.
type source struct {
	Point
	tip *tip
	log *Span
}

// sources returns those that are wanted, the latest first.
func (c *Contents) sources(wanted func(source) bool) (all []source) {
	for _, t := range c.tips {
		all = append(all, source{Point: t.Point, tip: &t})
	}
	for _, span := range c.Log {
		all = append(all, source{Point: span.last(), log: &span})
	}
	for _, at := range c.Checkpoints {
		all = append(all, source{Point: at})
	}
	slices.SortStableFunc(all, func(a, b source) int { return b.Compare(a.Point) })
	return slices.DeleteFunc(all, func(from source) bool { return !wanted(from) })
}

func (from source) certificate(ctx context.Context, shelf Shelf, epoch uint64) (*wire.Certificate, error) {
	if from.tip != nil {
		return shelf.tipCertificate(ctx, *from.tip)
	}
	if from.log != nil {
		blocks, err := shelf.Blocks(ctx, *from.log)
		if len(blocks) == 0 {
			return nil, err
		}
		return blocks[len(blocks)-1].GetCertificate(), nil
	}
	manifest, err := shelf.Manifest(ctx, from.Point)
	if epoch < uint64(len(manifest.GetHandovers())) {
		return manifest.Handovers[epoch], nil
	}
	return manifest.GetCertificate(), err
}
