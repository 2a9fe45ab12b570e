package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A change of size is a rotation that adds or removes one seat. It takes the same three blocks, with one more condition on the
// second: that block must carry readings of a quorum of the next set, each signed after the change was enacted. Without it,
// a ledger of seven with two seats down could remove a third, and its six would never make the five that seal the handover.
//
// The last validator moves into a seat that is removed, so that no other changes its number.

// isOneStep reports whether a rotation adds or removes one of a set's seats.
func isOneStep(set *wire.ValidatorSet, rotation *wire.Rotation) bool {
	return rotation.Newcomer != nil && proto.Equal(rotation, set.Growth(rotation.Newcomer)) ||
		rotation.Seat < uint32(set.Seats()) && proto.Equal(rotation, set.Shrinkage(int(rotation.Seat)))
}

// callsOff reports whether a rotation asks for the size that a set has, in place of one that is waiting.
func callsOff(set *wire.ValidatorSet, rotation, waiting *wire.Rotation) bool {
	return waiting.Resizes() && proto.Equal(rotation, &wire.Rotation{Seat: waiting.Seat, Seats: uint32(set.Seats())})
}

// checkResize is what approveRotation asks of a change of size, in place of a seat that exists.
func (l *seating) checkResize(rotation *wire.Rotation) *wire.Fault {
	if set := l.charter.Validators; !isOneStep(set, rotation) {
		return l.fault(contract.Invalid, reason.NotOneSeat, set.Seats())
	}
	return l.checkPeersTakeAnySize(l.PeersWithout(rule.AnySize))
}

// checkPeersTakeAnySize is given peers that have not certified that they can follow a set of any size. One that is not seven
// itself can.
func (l *seating) checkPeersTakeAnySize(names []string) *wire.Fault {
	old := slices.DeleteFunc(names, func(name string) bool { return l.streams[name].Validators.Seats() != limits.FixedSeats })
	if len(old) > 0 {
		return l.fault(contract.Invalid, reason.PeersNeedSeven, strings.Join(old, ", "))
	}
	return nil
}

// checkPeersSize also keeps a peer of an old format from arriving between the approval of a change of size and its handover.
func (l *seating) checkPeersSize(peer *wire.ValidatorSet) *wire.Fault {
	switch waiting := l.charter.Rotation; {
	case waiting.Resizes():
		return l.fault(contract.Invalid, reason.ResizeWaits, waiting.Seats)
	case peer.Seats() != limits.FixedSeats:
		// The genesis has the format in which a founder began, which says nothing of the one that it is in now.
		return l.checkPeersTakeAnySize(slices.DeleteFunc(l.PeersWithout(rule.AnySize), func(name string) bool {
			return name == peer.Ledger || l.has(rule.UnheardIsNotOld) && l.unheard(l.streams[name])
		}))
	}
	return nil
}

// unsoundSet words the refusal of a set as the ledger's format does.
func (l *seating) unsoundSet() *wire.Fault {
	if l.has(rule.AnySize) {
		return l.fault(contract.Invalid, reason.UnsoundSet)
	}
	return l.fault(contract.Invalid, reason.BadValidators)
}

// isReady reports whether some readings show that a quorum of the next set has executed the block at a height. A newcomer's
// counts whatever its height, since it signs none before it has caught up.
func isReady(present, next *wire.ValidatorSet, readings []*wire.Reading, from uint64) bool {
	var seats uint32
	for _, reading := range readings {
		key := reading.Signature.GetPublicKey()
		if seat := next.Seat(key); seat >= 0 && (reading.Height >= from || present.Seat(key) < 0) {
			seats |= 1 << seat
		}
	}
	return next.IsQuorum(seats)
}

// reseatClocks gives each validator of a set of another size its own last reading.
func (l *seating) reseatClocks(next *wire.ValidatorSet) {
	c := l.clock
	readings, heights := make([]int64, next.Seats()), make([]uint64, next.Seats())
	for seat, validator := range next.Validators {
		if former := l.charter.Validators.Seat(validator.NodeKey); former >= 0 {
			readings[seat], heights[seat] = c.Readings[former], c.Heights[former]
		}
	}
	c.Readings, c.Heights = readings, heights
}

// CheckResize says why a proposal that changes the size should not be put into a block now, where it would only wait. It is told
// which validators can be reached. A newcomer need not be, since it cannot follow the ledger before it is approved.
func (v *View) CheckResize(decree *request.Decree, reached func(nodeKey []byte) bool) error {
	var rotation *wire.Rotation
	for _, part := range decree.Parts() {
		rotation = cmp.Or(rotation, part.GetRotation())
	}
	if !rotation.Resizes() || !v.Awaits(decree) || !isOneStep(v.Validators, rotation) {
		return nil // The ledger has an answer.
	}
	next := v.Validators.After(rotation)
	var missing []string
	for _, validator := range next.Validators {
		if validator != rotation.Newcomer && !reached(validator.NodeKey) {
			missing = append(missing, validator.Name)
		}
	}
	if len(missing) > next.Faulty() {
		return fmt.Errorf("a ledger of %d needs %d validators, and would have only %d: %s cannot be reached",
			next.Seats(), next.Quorum(), next.Seats()-len(missing), strings.Join(missing, ", "))
	}
	return nil
}
