package comet

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"math"
	"time"

	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
)

// A leader that has been restarted must replay its log before it can make a block, and followers of format 4's release wait
// out their timeout meanwhile, even if they saw its link break. So it steps aside: it proposes an empty block to each, which
// needs no state. They have complained, so they vote against that at once, and the next seat leads.
//
// Safety does not depend on proposals. If they had no complaint, the ledger has one empty block.

// askWhoWaits has peers say whom they wait for. It is another question than the startup's, whose answers must follow the replay.
func (r *replica) askWhoWaits() { r.broadcast(r.chain, r.status(r.startup.question^2, 0)) }

// isAwaited reports whether a message says that its sender waits for this validator to lead, at a height still ahead of it.
func (e *engine) isAwaited(message *cometpb.Message) bool {
	status := message.GetStatus()
	return !e.CaughtUp() && status.GetWaiting() && status.Leader != nil &&
		e.next.Load() < message.Height && message.Height <= math.MaxInt64 &&
		int(*status.Leader) == e.Validators.Seat(e.Key.Public().(ed25519.PublicKey))
}

// stepAside has its own goroutine, since the replica's is replaying. It answers each seat once, so that it cannot hold on to the
// lead with empty blocks.
func (e *engine) stepAside(ctx context.Context) {
	told := map[order.NodeKey]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.waiters.filled:
		}
		for peer, height := range e.waiters.take() {
			if told[peer] || e.Validators.Seat(peer[:]) < 0 {
				continue
			}
			told[peer] = true
			if err := e.proposeNothing(peer, height); err != nil {
				e.Log.Warn("cannot step aside as leader", "error", err)
			}
		}
	}
}

func (e *engine) proposeNothing(to order.NodeKey, height uint64) error {
	seat := e.Validators.Seat(e.Key.Public().(ed25519.PublicKey))
	c := newChain(e.Scope(), e.Validators, height, seat)
	proposal := types.Proposal{Height: int64(height), POLRound: -1, BlockID: c.block(uint32(seat), nil).id(), Timestamp: time.Now()}
	signature, err := e.Key.Sign(rand.Reader, types.ProposalSignBytes(c.id, proposal.ToProto()), crypto.Hash(0))
	if err != nil {
		return err
	}
	e.Network.Send(to, seal(height, &cometpb.Message{Body: &cometpb.Message_Proposal{Proposal: &cometpb.Proposal{
		PolkaRound: -1, Signature: signature, Author: uint32(seat), TimeNs: proposal.Timestamp.UnixNano(),
	}}}))
	return nil
}
