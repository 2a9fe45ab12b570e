package wire

import (
	"bytes"
	"slices"
)

// Seat returns the seat that has a node key, or -1.
func (x *ValidatorSet) Seat(nodeKey []byte) int {
	return slices.IndexFunc(x.GetValidators(), func(v *Validator) bool { return bytes.Equal(v.GetNodeKey(), nodeKey) })
}
