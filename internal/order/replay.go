package order

import (
	"errors"
	"fmt"

	"harbourline.example/calltree/wire"
)

// ErrUnsound means that a log is damaged, or lacks blocks that it knows of. Peers can mend that, but validators that all
// have a copy of such a log would wait for each other for ever, or order other blocks in the place of the lost ones.
var ErrUnsound = errors.New("the block log is not whole")

// These two kinds of ErrUnsound mean that the validator may have signed later blocks than Replay has shown.
var (
	ErrGap     = fmt.Errorf("%w: it has a gap", ErrUnsound)
	ErrDamaged = fmt.Errorf("%w: it is damaged", ErrUnsound)
)

// Replayer is an Engine that can read its folder with no peers, as the check of a backup does. The folder must be a copy that
// will be thrown away, since the engine may change it, and need not sync it.
type Replayer interface {
	// Replay is called in place of Run. It executes the blocks that the folder proves final, up to any gap, and returns the
	// highest height whose block a ledger that started from this folder would keep.
	//
	// If the validator has signed later blocks in anticipation, those and their ancestors are shown last, as Anticipated.
	Replay(execute func(Block) (next *wire.ValidatorSet, err error)) (kept uint64, err error)
}

// Notarized names the blocks from a height up to a log's latest notarization. Where two differ, the one with the lower slot has
// been passed over. If a quorum had signed that block, every later notarization would lead to it.
type Notarized struct {
	Height, Slot uint64
	IDs          [][32]byte
}

// At returns the ID of the block at a height, or zero.
func (n Notarized) At(height uint64) (id [32]byte) {
	if height >= n.Height && height-n.Height < uint64(len(n.IDs)) {
		id = n.IDs[height-n.Height]
	}
	return id
}

// Notarizer is a Replayer whose blocks may be signed before they are final.
type Notarizer interface {
	// Notarized is called after Replay, and begins after the last final block. It is zero if the log proves none.
	Notarized() Notarized
}
