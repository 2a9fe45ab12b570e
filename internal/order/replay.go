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
	// If the validator has signed the next block in anticipation, that is shown last. It alone has Signed set.
	Replay(execute func(Block) (next *wire.ValidatorSet, err error)) (kept uint64, err error)
}

// Notarized names the block at a height to which a log's latest notarization leads. Of two that differ, the one with the lower
// slot has been passed over. If a quorum had signed that, every later notarization would lead to it.
type Notarized struct {
	Height, Slot uint64
	ID           [32]byte
}

// Notarizer is a Replayer whose blocks may be signed before they are final.
type Notarizer interface {
	// Notarized is called after Replay, and is of the height after the last final block. It is zero if the log proves none.
	Notarized() Notarized
}
