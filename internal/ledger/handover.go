package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A seat changes hands in three blocks. One enacts the rotation, which lets the newcomer follow the log. One carries
// the newcomer's first reading, which says that it has caught up: that block's header names the next set, and ends
// the epoch. One carries the old set's certificate of that header.
//
// Nothing is executed between the last two. Otherwise the new set could certify decisions that nobody outside can
// check, because the old set left without signing the handover that leads to it.
//
// A change of scheme has nobody to wait for, so the block that enacts it ends the epoch. A rotation that is waiting
// for its newcomer goes on waiting in the next. resize.go has the rotations that add or remove a seat.

func (l *seating) approveRotation(rotation *wire.Rotation) *wire.Fault {
	c := l.charter
	if callsOff(c.Validators, rotation, c.Rotation) {
		c.Rotation, c.ResizingFrom = nil, 0
		return nil
	}
	if fault := l.checkRotation(rotation); fault != nil {
		return fault
	}
	if c.Rotation != nil && l.has(rule.RotationsChecked) && !rotation.Resizes() &&
		proto.Equal(rotation.Newcomer, c.Validators.Validators[rotation.Seat]) {
		rotation = nil // It is called off, which must not wait for a holder that may be dead.
	}
	c.Rotation, c.ResizingFrom = rotation, 0
	if rotation.Resizes() {
		c.ResizingFrom = l.chain.Height
	}
	return nil
}

func (l *seating) checkRotation(rotation *wire.Rotation) *wire.Fault {
	set, waiting := l.charter.Validators, l.charter.Rotation
	if rotation.Resizes() {
		if fault := l.checkResize(rotation); fault != nil {
			return fault
		}
	} else if rotation.Seat >= uint32(set.Seats()) {
		return l.fault(contract.Invalid, reason.NoSeat, rotation.Seat)
	}
	another := waiting != nil && waiting.Seat != rotation.Seat && l.has(rule.RotationsChecked)
	switch {
	case another && waiting.Resizes():
		return l.fault(contract.Invalid, reason.ResizeWaits, waiting.Seats)
	case another:
		return l.fault(contract.Invalid, reason.RotationWaits, waiting.Seat, waiting.Newcomer.GetName())
	case certify.CheckSet(l.config.Verifier, set.After(rotation)) != nil:
		return l.unsoundSet()
	case rotation.Newcomer == nil: // It removes a seat.
		return nil
	case certify.CheckAddresses(rotation.Newcomer) != nil:
		return l.unsoundSet()
	case l.has(rule.RotationsChecked) && l.hasLeft(rotation.Newcomer.NodeKey):
		return l.fault(contract.Invalid, reason.HasLeft, rotation.Newcomer.Name)
	}
	return nil
}

// hasLeft reports whether a node key has had a seat, and has none now. Its validator may be erasing it at any moment.
func (l *seating) hasLeft(key []byte) bool {
	seats := func(handover *wire.Certificate) bool {
		header, _ := certify.ParseHeader(l.config.Consortium, l.name, handover.Header) // This ledger made it.
		return header.Next.Seat(key) >= 0
	}
	return l.charter.Validators.Seat(key) < 0 &&
		(l.config.Ledger.Validators.Seat(key) >= 0 || slices.ContainsFunc(l.charter.Handovers, seats))
}

// changeScheme checks the set as those who follow the handover will, which includes every proof of a BLS key.
func (l *seating) changeScheme(successors *wire.ValidatorSet) *wire.Fault {
	next := l.charter.Validators.Successors(successors.GetScheme())
	switch {
	case !proto.Equal(successors, next):
		return l.fault(contract.Invalid, reason.OtherValidators, l.charter.Validators.Epoch)
	case next.Scheme == l.charter.Validators.Scheme:
		return l.fault(contract.Invalid, reason.NoChange)
	case certify.CheckSet(l.config.Verifier, next) != nil:
		return l.fault(contract.Invalid, reason.BadScheme)
	}
	if fault := (porting{l.state}).keepScheme(); fault != nil {
		return fault
	}
	l.successors = next
	return nil
}

// nextValidators returns the next epoch's set if the scheme has changed or the newcomer has reported, or nil. A newcomer
// that format 1 approved with a bad address is never seated, since nobody would follow that handover.
func (l *seating) nextValidators(readings []*wire.Reading) *wire.ValidatorSet {
	if l.successors != nil {
		return l.successors
	}
	c, newcomer := l.charter, l.charter.Rotation.GetNewcomer()
	reports := func(r *wire.Reading) bool { return bytes.Equal(r.Signature.GetPublicKey(), newcomer.NodeKey) }
	if c.Rotation == nil || l.holdsRotation() ||
		newcomer != nil && (!slices.ContainsFunc(readings, reports) || certify.CheckAddresses(newcomer) != nil) {
		return nil
	}
	next := c.Validators.After(c.Rotation)
	if c.Rotation.Resizes() && !isReady(c.Validators, next, readings, c.ResizingFrom) {
		return nil
	}
	return next
}

// anchor ties a header that is about to be encoded to the earlier ones of its epoch.
func (l *seating) anchor(header *wire.Header) {
	peaks := anchor.Peaks(l.chain.EpochPeaks)
	if header.Next == nil {
		header.Joins = peaks.Joins()
		return
	}
	var previousEnd uint64
	if handovers := l.charter.Handovers; len(handovers) > 0 {
		previous, _ := certify.ParseHeader(l.config.Consortium, l.name, handovers[len(handovers)-1].Header) // This ledger made it.
		previousEnd = previous.Height
	}
	header.Earlier = peaks.Commitment(header.Height - previousEnd - 1)
}

// accumulate adds an encoded header to those of its epoch. It comes before beginEpoch, which starts afresh.
func (l *seating) accumulate(header []byte) {
	l.chain.EpochPeaks = anchor.Peaks(l.chain.EpochPeaks).Add(header)
}

func (l *revocations) beginEpoch(next *wire.ValidatorSet, lastHeader []byte) {
	c := l.charter
	l.chain.EpochPeaks = nil
	switch {
	case l.successors != nil:
	case c.Rotation.Resizes():
		l.reseatClocks(next)
		c.Rotation, c.ResizingFrom = nil, 0
	default:
		l.clock.Readings[c.Rotation.Seat], c.Rotation = 0, nil
	}
	defer l.noteRevoked(l.grants())
	c.Observers = unseated(c.Observers, next)
	c.Previous, c.Validators, c.Unsealed, l.successors = c.Validators, next, lastHeader, nil
	l.forgetSites()
}

// sealHandover reports whether a certificate is the one that the epoch was waiting for.
func (l *seating) sealHandover(certificate *wire.Certificate) bool {
	c := l.charter
	if c.Unsealed == nil || !bytes.Equal(certificate.GetHeader(), c.Unsealed) ||
		!l.config.Verifier.Certificates([]certify.Claim{{Set: c.Previous, Certificate: certificate}})[0] {
		return false
	}
	c.Handovers, c.Unsealed = append(slices.Clip(c.Handovers), certificate), nil
	return true
}
