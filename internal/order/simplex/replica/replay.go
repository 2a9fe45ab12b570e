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

func (r *Replica) showAnticipated(execute func(order.Block) (*wire.ValidatorSet, error)) (err error) {
	hash, digest := r.log.Anticipated(r.delivered + 1)
	if block := r.log.Block(hash); block != nil && block.Epoch == r.number {
		_, err = execute(order.Block{Height: block.Height, Payload: r.payloadOf(hash, block), Signed: digest})
	}
	return err
}

// judgeLog says whether replicas that all had this log could go on from the last block that was delivered. Their next block
// would follow the latest notarized one, so they must hold that and its ancestors, and it must not be behind their state.
func (r *Replica) judgeLog() (kept uint64, err error) {
	r.tip = r.delivered
	known := max(r.finalized.height, r.notarized.height)
	switch {
	case r.log.Pledge().GetEpoch() > r.number || r.log.Latest(r.number+1) != nil:
		err = fmt.Errorf("%w: it knows of a later epoch, but lacks block %d", order.ErrGap, r.delivered+1)
	case r.log.GoesPast(r.at(r.delivered)):
		err = fmt.Errorf("%w: it knows of block %d, but lacks some after block %d", order.ErrGap, known, r.delivered)
	case r.log.Damaged() > 0:
		err = order.ErrDamaged
	case r.finalized.height > r.delivered || !r.holds(r.notarized):
		err = fmt.Errorf("%w: it knows of block %d, but lacks some after block %d", order.ErrUnsound, known, r.delivered)
	case 0 < known && known < r.delivered:
		err = fmt.Errorf("%w: it ends at block %d, which is before the checkpoint", order.ErrUnsound, known)
	}
	return max(known, r.delivered), err
}
