package simplex

import (
	"cmp"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

// Replay implements order.Replayer.
func (e *engine) Replay(execute func(order.Block) (*wire.ValidatorSet, error)) (kept uint64, err error) {
	defer func() {
		e.notarized = e.replica.Notarized()
		err = cmp.Or(e.log.Close(), err)
	}()
	return e.replica.Replay(execute)
}

// Notarized implements order.Notarizer.
func (e *engine) Notarized() order.Notarized { return e.notarized }

// CopyTail implements order.TailCopier.
func (e *engine) CopyTail(from uint64, dir string) error { return e.log.CopyTail(from, dir) }
