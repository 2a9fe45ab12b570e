package wire

import (
	"bytes"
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
