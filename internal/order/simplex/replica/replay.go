package replica

import (
	"fmt"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

// Replay is as in order.Replayer, for a new replica that is of no more use afterwards.
func (r *Replica) Replay(execute func(order.Block) (*wire.ValidatorSet, error)) (kept uint64, err error) {
	for r.err == nil {
		final, _ := r.log.Final(r.at(r.delivered + 1))
		block := r.log.Block(final.Hash)
		if block == nil {
			if err := r.showAnticipated(execute); err != nil {
				return 0, err
			}
			return r.judgeLog()
		}
		next, err := execute(order.Block{Height: block.Height, Payload: r.payloadOf(final.Hash, block)})
		if err != nil {
			return 0, err
		}
		r.delivered++
		if next != nil {
			r.enter(next)
		}
	}
	return 0, r.err
}

// showAnticipated goes through the blocks that had been signed before they were final.
func (r *Replica) showAnticipated(execute func(order.Block) (*wire.ValidatorSet, error)) error {
	for height := r.delivered + 1; ; height++ {
		hash, digest := r.log.Anticipated(height)
		block := r.log.Block(hash)
		if block == nil || block.Epoch != r.number {
			return nil
		}
		if _, err := execute(order.Block{Height: height, Payload: r.payloadOf(hash, block), Signed: digest}); err != nil {
			return err
		}
	}
}

// judgeLog says whether replicas that all had this log could go on from the last block that was delivered. Their next block
// would follow the latest notarized one, so they must hold that and its ancestors, and it must not be behind their state.
func (r *Replica) judgeLog() (kept uint64, err error) {
	r.tip = r.delivered
	known := max(r.finalized.height, r.notarized.height)
	switch {
	case r.log.Pledge().GetEpoch() > r.number || r.log.Latest(r.number+1) != nil:
		err = fmt.Errorf("%w: it knows of a later epoch, but lacks block %d", order.ErrUnsound, r.delivered+1)
	case r.finalized.height > r.delivered || !r.holds(r.notarized):
		err = fmt.Errorf("%w: it knows of block %d, but lacks some after block %d", order.ErrUnsound, known, r.delivered)
	case 0 < known && known < r.delivered:
		err = fmt.Errorf("%w: it ends at block %d, which is before the checkpoint", order.ErrUnsound, known)
	case r.log.Damaged() > 0:
		err = fmt.Errorf("%w: it is damaged", order.ErrUnsound)
	}
	return max(known, r.delivered), err
}
