package order

import (
	"encoding/binary"
	"slices"

	"harbourline.example/calltree/wire"
)

// Scope is what an engine's signatures are bound to, beside the ledger and the epoch: the consortium, and the branch
// after a cut. Blocks that were ordered after a rival cut, by the same keys and in the same epoch, then count for nothing.
func Scope(consortium []byte, set *wire.ValidatorSet) []byte {
	if set.GetBranch() == 0 {
		return consortium
	}
	return binary.BigEndian.AppendUint64(slices.Clip(consortium), set.GetBranch())
}
