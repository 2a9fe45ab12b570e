package wire

import (
	"bytes"
	"math/bits"
	"slices"
)

// Seat returns the seat that has a node key, or -1.
func (x *ValidatorSet) Seat(nodeKey []byte) int {
	return slices.IndexFunc(x.GetValidators(), func(v *Validator) bool { return bytes.Equal(v.GetNodeKey(), nodeKey) })
}

// Seats returns how many validators the set has.
func (x *ValidatorSet) Seats() int { return len(x.GetValidators()) }

// Faulty returns how many of the set's validators may lie or fail.
func (x *ValidatorSet) Faulty() int { return (x.Seats() - 1) / 3 }

// Quorum returns how many of the set's validators certify a block.
func (x *ValidatorSet) Quorum() int { return x.Seats() - x.Faulty() }

// Witnesses returns how many of the set's validators must say the same thing for one of them to be honest.
func (x *ValidatorSet) Witnesses() int { return x.Faulty() + 1 }

// IsQuorum reports whether a bitmap names a quorum of the set's seats, and no seat that the set lacks.
func (x *ValidatorSet) IsQuorum(seats uint32) bool {
	return seats != 0 && bits.Len32(seats) <= x.Seats() && bits.OnesCount32(seats) >= x.Quorum()
}

// Leaver returns the first seat whose validator a later set lacks, or -1.
func (x *ValidatorSet) Leaver(later *ValidatorSet) int {
	return slices.IndexFunc(x.GetValidators(), func(v *Validator) bool { return later.Seat(v.GetNodeKey()) < 0 })
}

// Heir returns the seat that inherits the history of whoever has left a seat: that very one, if the set still has it.
func (x *ValidatorSet) Heir(seat int) int { return seat % x.Seats() }
