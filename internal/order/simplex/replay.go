package simplex

import (
	"cmp"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/wire"
)

// Replay implements order.Replayer.
func (e *engine) Replay(execute func(order.Block) (*wire.ValidatorSet, error), salvage string) (kept uint64, err error) {
	defer func() { err = cmp.Or(e.log.Close(), err) }()
	var salvaged *blocklog.Log
	if salvage != "" {
		config := e.log.Config
		config.Dir = salvage
		if salvaged, err = blocklog.Open(config); err != nil {
			return 0, err
		}
		defer func() { err = cmp.Or(salvaged.Close(), err) }()
	}
	return e.replica.Replay(execute, salvaged)
}
