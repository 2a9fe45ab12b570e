package shipment

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"harbourline.example/calltree/identity"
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

// lineOfShelf returns the zero line if nothing shows whose a shelf is. Earlier releases wrote no label, and the last checkpoint
// that can be read then stands in for it.
func (s *Shipper) lineOfShelf(ctx context.Context, found *Contents) (line, error) {
	if found.End() == (Point{}) {
		return line{}, nil
	}
	if found.Label.line != (line{}) || s.Shelf.Storage.WriteOnly() {
		return found.Label.line, nil
	}
	for _, at := range slices.Backward(found.Checkpoints) {
		if at.Epoch == 0 {
			break
		}
		switch manifest, err := s.Shelf.Manifest(ctx, at); {
		case err == nil:
			return s.lineOf(manifest.Handovers), nil
		case !isSpoilt(err):
			return line{}, err
		}
	}
	return line{}, nil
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
