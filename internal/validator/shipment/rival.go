package shipment

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// Rival cuts begin epochs of one number, so the objects that follow one have the names of those that follow the other. A shipper
// would take the rival's for its own, and leave its own out. Nor may it replace them, since they may be the last copy of blocks
// that were confirmed. So the label names the last handover, and a ledger with another in that place ships nothing to the shelf.
// The genesis stands for the handover of the first epoch, since two foundings of a ledger are rivals too.

var errRival = errors.New("its folder in storage has the backup of a rival cut, or of another founding. Move that folder, " +
	"which its log names, out of the storage, and keep it")

var errLaterEpoch = errors.New("its folder in storage has a later epoch than it has reached. Unless it is catching up, the " +
	"machines may have been put back: run `calltree recover`. Only if that is the backup of a rival cut, move that folder, " +
	"which its log names, out of the storage, and keep it")

// line is an epoch, with a short hash of what began it.
type line struct{ epoch, handover uint64 }

func (s *Shipper) lineOf(handovers []*wire.Certificate) line {
	began := s.Founding
	if len(handovers) > 0 {
		began = handovers[len(handovers)-1].GetHeader()
	}
	hash := identity.Hash("calltree/shipped line", began)
	return line{uint64(len(handovers)), binary.BigEndian.Uint64(hash[:])}
}

// lineFor returns the line for the next label of a shelf, and fails unless that shelf is of the ledger's own line.
func (s *Shipper) lineFor(ctx context.Context, shelf Shelf, found *Contents) (line, error) {
	noted, err := s.lineOfShelf(ctx, shelf, found)
	if err != nil {
		return line{}, err
	}
	return s.presentLine(noted)
}

// lineOfShelf returns the zero line if nothing shows whose a shelf is. Earlier releases wrote no label, and the last checkpoint
// that can be read then stands in for it. They also went on shipping to a rival's shelf, so an earlier one may be the rival's.
func (s *Shipper) lineOfShelf(ctx context.Context, shelf Shelf, found *Contents) (last line, err error) {
	if found.End() == (Point{}) {
		return line{}, nil
	}
	if found.Label.line != (line{}) {
		return found.Label.line, nil
	}
	for _, at := range slices.Backward(found.Checkpoints) {
		if at.Epoch == 0 {
			break
		}
		switch manifest, err := shelf.Manifest(ctx, at); {
		case err == nil:
			shown := s.lineOf(manifest.Handovers)
			if _, err := s.presentLine(shown); errors.Is(err, errRival) {
				return shown, nil
			}
			last = cmp.Or(last, shown)
		case !isSpoilt(err):
			return line{}, err
		}
	}
	return last, nil
}

// segmentsAfterCut is how many files of history are compared for each cut. A rival's were shipped first, so they begin at the
// cut, and an earlier release replaced only one that began where its own did.
const segmentsAfterCut = 3

// refuseMixed looks for a rival's blocks under the ledger's own, on a shelf that has no label.
func (s *Shipper) refuseMixed(ctx context.Context, c *Contents) error {
	handovers := s.Handovers()
	cuts := cutsOf(handovers)
	if c.Label.shelf != 0 || len(cuts) == 0 {
		return nil
	}
	listed, err := s.Shelf.listWritten(ctx, historyDir)
	if err != nil {
		return err
	}
	slices.SortStableFunc(listed.History, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	check := func(at Point, block interface{ GetCertificate() *wire.Certificate }) error {
		own, err := s.Archive.Header(at.Height)
		if err == nil && !isGivenUp(handovers, at) && !bytes.Equal(own, block.GetCertificate().GetHeader()) {
			return fmt.Errorf("block %d: %w", at.Height, errRival)
		}
		return nil
	}
	for _, cut := range cuts {
		if n := slices.IndexFunc(c.Log, func(span Span) bool { return span.Epoch == cut.Epoch }); n >= 0 {
			blocks, err := s.Shelf.Blocks(ctx, c.Log[n])
			if len(blocks) > 0 {
				err = check(Point{cut.Epoch, c.Log[n].First}, blocks[0])
			}
			if err != nil && !isSpoilt(err) {
				return err
			}
		}
		isBefore := func(span Span) bool { return span.Epoch < cut.Epoch || span.End <= cut.Height }
		after := slices.DeleteFunc(slices.Clone(listed.History), isBefore)
		for _, span := range after[:min(len(after), segmentsAfterCut)] {
			contents, err := s.Shelf.Segment(ctx, span)
			blocks := archive.Unpack(contents, span.First)
			if first := max(cut.Height, span.First); first-span.First < uint64(len(blocks)) {
				err = check(Point{span.Epoch, first}, blocks[first-span.First])
			}
			if err != nil && !isSpoilt(err) {
				return err
			}
		}
	}
	return nil
}

// presentLine returns the line for the label of a shelf that has had one so far. A validator that has yet to come so far cannot
// tell whose the shelf is. If it is its own, it has nothing to add.
func (s *Shipper) presentLine(noted line) (line, error) {
	handovers := s.Handovers()
	switch {
	case noted == line{}:
	case uint64(len(handovers)) < noted.epoch:
		return noted, errLaterEpoch
	case s.lineOf(handovers[:noted.epoch]) != noted:
		return noted, errRival
	}
	return s.lineOf(handovers), nil
}
