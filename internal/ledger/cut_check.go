package ledger

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// ownPartOf returns what this state decides of a cut, given its format and its nonce.
func (l *Ledger) ownPartOf(cut *wire.Header) *wire.Header {
	return l.cutHeader(min(max(cut.Format(), l.version, uint32(rule.Cuts)), limits.Format), nonceOf(cut))
}

// CheckDraft is for a validator that is asked to sign a cut. The drafter may lie, so all of the header must follow from this
// state, apart from the terms that the signers are shown.
func (l *Ledger) CheckDraft(cut *wire.Header) error {
	if cut.Format() != limits.Format {
		return fmt.Errorf("the cut is of format %d, and a new one must be of format %d: draft another, in a new file",
			cut.Format(), limits.Format)
	}
	own := l.ownPartOf(cut)
	kept := own.Cut.KeptEpoch
	own.Epoch, own.Next, own.Cut = cut.Epoch, cut.Next, cut.Cut
	if !proto.Equal(own, cut) || cut.Cut.KeptEpoch != kept || cut.Cut.Whole {
		return errors.New("the cut has another header than these sources give, so it is forged: draft another, in a new file")
	}
	_, err := l.rotationAfter(cut)
	return err
}

// rotationAfter returns the enacted rotation that goes on waiting after a cut, or nil if the cut does its work. It fails if the
// cut would let a validator keep a seat that it has been voted out of.
func (l *Ledger) rotationAfter(cut *wire.Header) (none *wire.Rotation, err error) {
	rotation, set, next := l.charter.Rotation, l.charter.Validators, cut.Next
	if rotation == nil || !rule.RotationsOutliveCuts.In(cut.Format()) {
		return none, nil
	}
	seat := int(rotation.Seat)
	fits := next.Seats() == set.Seats() && certify.CheckSet(l.config.Verifier, next.After(rotation)) == nil
	if seat >= set.Seats() { // It adds a seat.
		if fits {
			return rotation, nil
		}
		return none, nil
	}
	switch leaver := set.Validators[seat]; {
	case next.Seat(leaver.NodeKey) < 0:
		return none, nil
	case next.Seat(leaver.NodeKey) != seat || !fits:
		return none, fmt.Errorf("an enacted rotation takes seat %d from %s, and could not go on after this cut: give that seat to the "+
			"rotation's newcomer, or to another", seat, leaver.Name)
	}
	return rotation, nil
}

// followLostSeats takes the handovers of lost blocks. Whoever got a seat in one has used up its rotation and its place as an
// observer, and may have been voted out since.
func (l *Ledger) followLostSeats(handovers []*wire.Certificate) {
	c := l.charter
	isNewcomer := func(v *wire.Validator) bool { return proto.Equal(v, c.Rotation.GetNewcomer()) }
	for _, handover := range handovers {
		set := decodeStored(handover.Header, &wire.Header{}).Next
		c.Observers = unseated(c.Observers, set)
		if slices.ContainsFunc(set.Validators, isNewcomer) || l.hasLeft(c.Rotation.GetNewcomer().GetNodeKey()) {
			c.Rotation, c.ResizingFrom = nil, 0
		}
	}
}
