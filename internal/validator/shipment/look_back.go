package shipment

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/wire"
)

var errLocked = errors.New("its folder in storage needs a key that it lacks, and may have blocks that its ledger has lost. " +
	"Put that secret key in backup_key and restart it, or move the folder, which its log names, out of the storage and keep it")

// lookBack shows the validator how far its epoch had come by its backup. Until that has succeeded, the backup has not answered,
// and nothing on the shelf is changed.
func (s *Shipper) lookBack(ctx context.Context, c *Contents) error {
	if s.Found == nil || s.looked.Load() {
		return nil
	}
	var last *wire.Certificate
	var err error
	if !s.own.Load() {
		last, err = s.lastCertificate(ctx, c)
	}
	if errors.Is(err, errLocked) {
		err = s.refuseLocked(c)
	}
	// One with only a public key may have no right to read. It goes by the name of the last tip, and answers once that is its own.
	if s.Shelf.Storage.WriteOnly() && errors.Is(err, storage.ErrUnreachable) {
		return nil
	} else if err != nil {
		return err
	}
	s.looked.Store(true)
	s.Found(last)
	return nil
}

// refuseLocked lets a shipper replace what it has no key for only if its own machine last shipped under that key, and if it
// began this run with every block there. One with a public key alone could never read those, and goes by the last tip.
func (s *Shipper) refuseLocked(c *Contents) error {
	noted := s.Shelf.readNote()
	switch {
	case s.hasKeyOf(c.Label):
		return nil
	case noted.Key == "" || c.Label.shelf != 0 && noted.Key != c.Label.keyName():
		return errLocked
	case s.Shelf.Storage.WriteOnly() || c.End().Compare(s.startedFrom) <= 0:
		return nil
	}
	noted.Key = "" // By its next start, a second history may have outgrown the shelf.
	return errors.Join(errLocked, s.Shelf.writeNote(noted))
}

func (s *Shipper) hasKeyOf(l Label) bool { return l.shelf != 0 && l.backup == s.Shelf.Storage.KeyID() }

// isSpoilt reports whether a read has failed for a reason that no later attempt would change.
func isSpoilt(err error) bool {
	return isUnreadable(err) || errors.Is(err, errDamaged) || errors.Is(err, errForged) || errors.Is(err, fs.ErrNotExist)
}

// lastCertificate passes over damaged objects, which nobody can read.
func (s *Shipper) lastCertificate(ctx context.Context, c *Contents) (last *wire.Certificate, err error) {
	s.mu.Lock()
	epoch := s.saved.Epoch
	s.mu.Unlock()
	blind := s.Shelf.Storage.WriteOnly()
	if blind && c.Label.backup != 0 && c.End() != (Point{}) && !s.hasKeyOf(c.Label) {
		return nil, errLocked
	}
	if slices.Contains(c.cuts, cutName(epoch)) {
		if cut, err := s.Shelf.getCertificate(ctx, cutName(epoch)); !isSpoilt(err) {
			return cut, err
		}
	}
	lowest := min(epoch, c.End().Epoch) // A shelf that ends in an earlier epoch may be locked too.
	mayAnswer := func(from source) bool {
		isCheckpoint := from.log == nil && from.tip == nil
		return (!blind || from.tip != nil) && (from.Epoch == lowest || from.Epoch > lowest && isCheckpoint)
	}
	for _, from := range c.sources(mayAnswer) {
		last, err = from.certificate(ctx, s.Shelf, epoch)
		switch {
		case errors.Is(err, storage.ErrKey) && from.tip == nil && !s.Shelf.hasKeyAt(c.Label, from.Point):
			return nil, errLocked
		case last != nil || err != nil && !isSpoilt(err):
			return last, err
		}
	}
	return last, nil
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
