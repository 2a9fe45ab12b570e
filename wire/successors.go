package wire

import "slices"

// Successors returns the same validators as the set of the next epoch, under a scheme.
func (x *ValidatorSet) Successors(scheme Scheme) *ValidatorSet {
	return &ValidatorSet{
		Ledger: x.GetLedger(), Epoch: x.GetEpoch() + 1, Scheme: scheme,
		Validators: slices.Clone(x.GetValidators()),
	}
}

// After returns the set of the next epoch, once a rotation that fits this one has taken place.
func (x *ValidatorSet) After(rotation *Rotation) *ValidatorSet {
	next := x.Successors(x.GetScheme())
	switch last := x.Seats() - 1; {
	case rotation.GetSeats() == 0:
		next.Validators[rotation.Seat] = rotation.Newcomer
	case int(rotation.Seats) > x.Seats():
		next.Validators = append(next.Validators, rotation.Newcomer)
	case int(rotation.Seats) < x.Seats():
		next.Validators[rotation.Seat] = next.Validators[last]
		next.Validators = next.Validators[:last]
	}
	return next
}

// Growth returns the rotation that adds a seat for a newcomer.
func (x *ValidatorSet) Growth(newcomer *Validator) *Rotation {
	return &Rotation{Seat: uint32(x.Seats()), Seats: uint32(x.Seats() + 1), Newcomer: newcomer}
}

// Shrinkage returns the rotation that removes one of the set's seats.
func (x *ValidatorSet) Shrinkage(seat int) *Rotation {
	return &Rotation{Seat: uint32(seat), Seats: uint32(x.Seats() - 1), Leaver: x.Validators[seat].NodeKey}
}

// Resizes reports whether a rotation is about the number of seats.
func (x *Rotation) Resizes() bool { return x.GetSeats() != 0 }
