package shipment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/wire"
)

var errUnread = errors.New("it cannot read how one of its folders in storage ends, so its backup does not show whether the " +
	"ledger has been put back. Add that folder's secret key to backup_key and restart it. If it has that, run `calltree recover " +
	"--dry-run`, or move the folder, which its log names, out of the storage and keep it")

// answer is the last certificate that a shelf has of some epoch, and the place where it was found.
type answer struct {
	certificate *wire.Certificate
	at          Point
}

// reading is what some shelves have shown.
type reading struct {
	// last is the latest of the validator's own epoch, or a handover that the ledger has lost.
	last answer
	// ends has the last certificate of each epoch that was read, on each shelf.
	ends []*wire.Certificate
}

// lookBack shows the validator how far its ledger had come by its backup, of which it is given the present shelf's contents. The
// backup has not answered until each of the validator's shelves has been read to its end, or the archive has that end. One that
// cannot be read holds up nothing else.
func (s *Shipper) lookBack(ctx context.Context, present *Contents) error {
	if s.Found == nil || s.looked.Load() {
		return nil
	}
	var read reading
	err := s.readShelves(ctx, present, &read)
	if s.Saw != nil && len(read.ends) > 0 {
		s.Saw(read.ends)
	}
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
	s.Found(read.last.certificate)
	return nil
}

func (s *Shipper) readShelves(ctx context.Context, present *Contents, read *reading) (unread error) {
	shelves, err := s.Shelf.ofOwner(ctx)
	if err != nil {
		return err
	}
	for _, shelf := range shelves {
		c := present
		if shelf.Dir != s.Shelf.Dir {
			if c, err = shelf.listWritten(ctx, labelDir, stateDir, logDir, tipDir); err != nil {
				return err
			}
		} else if s.own.Load() {
			continue
		}
		switch isLost, err := s.readShelf(ctx, shelf, c, read); {
		case isLost:
			return nil
		case errors.Is(err, errUnread): // Another may still show a lost block.
			unread = fmt.Errorf("%s: %w", shelf.Dir, err)
		case err != nil:
			return fmt.Errorf("%s: %w", shelf.Dir, err)
		}
	}
	return unread
}

// readShelf adds to a reading, and reports whether the shelf has a handover that the ledger has lost.
func (s *Shipper) readShelf(ctx context.Context, shelf Shelf, c *Contents, read *reading) (isLost bool, _ error) {
	noted, err := s.lineFor(ctx, shelf, c)
	if errors.Is(err, errRival) || errors.Is(err, errLaterEpoch) {
		if end, err := s.otherEndOn(ctx, shelf, c, noted); err != nil {
			return false, err
		} else if end.certificate != nil {
			read.last = end
			return true, nil
		}
	}
	switch {
	case errors.Is(err, errRival):
		return false, nil
	case err != nil && !errors.Is(err, errLaterEpoch):
		return false, err
	}
	return false, s.readToEnd(ctx, shelf, c, read)
}

// readToEnd reads the last certificate of each epoch, from the validator's own. The other validators may be in any of those. It
// begins earlier if the label does, since the shelf may have parted from the ledger after that was written.
func (s *Shipper) readToEnd(ctx context.Context, shelf Shelf, c *Contents, read *reading) error {
	s.mu.Lock()
	own := s.saved.Epoch
	s.mu.Unlock()
	first, last, reaches := min(own, c.lastEpoch()), c.lastEpoch(), true
	if c.Label.line != (line{}) {
		first = min(first, c.Label.line.epoch)
	}
	for epoch := first; epoch <= last && reaches; epoch++ {
		found, err := shelf.lastCertificate(ctx, c, epoch)
		if err != nil {
			return err
		}
		if found.certificate != nil {
			read.ends = append(read.ends, found.certificate)
			if epoch == min(own, last) && (read.last.certificate == nil || found.at.Compare(read.last.at) >= 0) {
				read.last = found
			}
		}
		if epoch < last {
			reaches = endsEpoch(found.certificate) && len(read.ends) < limits.ShownCertificates
		} else {
			reaches = found.at.Compare(c.lastTip().Point) >= 0
		}
	}
	if end := c.lastTip(); !reaches && !s.hasAccountedFor(end) {
		return errUnread
	}
	return nil
}

// hasAccountedFor reports whether the archive has the block of a tip, or a cut has given that up.
func (s *Shipper) hasAccountedFor(end tip) bool {
	header, err := s.Archive.Header(end.Height)
	return end.Height > 0 && (err == nil && tipOf(end.Point, header) == end || isGivenUp(s.Handovers(), end.Point))
}

func (c *Contents) lastEpoch() uint64 { return max(c.End().Epoch, c.lastTip().Epoch) }

// endsEpoch reports whether a certificate is that of a handover or a cut.
func endsEpoch(certificate *wire.Certificate) bool {
	var header wire.Header
	return proto.Unmarshal(certificate.GetHeader(), &header) == nil && (header.Next != nil || header.Cut != nil)
}

// otherEndOn looks, on a shelf whose last handover the ledger lacks, for the one at which the two have parted since the ledger's
// last cut. That is signed by validators that both have had. A rival cut's shelf has none.
func (s *Shipper) otherEndOn(ctx context.Context, shelf Shelf, c *Contents, noted line) (answer, error) {
	handovers := s.Handovers()
	var epoch uint64
	if cuts := cutsOf(handovers); len(cuts) > 0 {
		epoch = cuts[len(cuts)-1].Epoch
	}
	var unread error
	for ; s.IsOtherEnd != nil && epoch < min(noted.epoch, uint64(len(handovers))); epoch++ {
		end, err := shelf.lastCertificate(ctx, c, epoch)
		if err != nil || s.IsOtherEnd(end.certificate) {
			return end, err
		}
		if !endsEpoch(end.certificate) {
			unread = errUnread
		}
	}
	return answer{}, unread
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
	lowest := min(epoch, c.lastEpoch()) // A shelf that ends in an earlier epoch may be locked too.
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
