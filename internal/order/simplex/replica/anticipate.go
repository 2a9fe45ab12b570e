package replica

import (
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
)

// Between distant validators, the votes to finalize a block take one delay, and the signatures of its result take another.
// The two can travel together. A replica that has voted to finalize a block shows it to the application, whose signature
// then implies that vote. No quorum can skip a slot that a quorum has voted to finalize, so a block with a quorum of such
// signatures is certain to become final.
//
// That holds only if they all mean the same block, and the application signs a result, which does not name its slot. A
// liar could propose one payload in several slots, have each skipped, and gather signatures from all of them. So a replica
// anticipates only a block whose parent is final and in the slot just before. Each height has at most one such block.

// anticipate goes by the vote that has been signed, since the sync before that covers both it and the block.
func (r *Replica) anticipate() {
	vote, parent := r.signed[finalize].GetStatement(), r.finalized
	if vote.GetSlot() != parent.slot+1 || r.handed != vote.Height-1 || r.anticipated >= vote.Height || !r.far() {
		return
	}
	r.anticipated = vote.Height
	hash := blocklog.Hash(vote.Hash)
	// A block that was signed before a restart waits until the two results can be compared.
	if block := r.log.Block(hash); block != nil && r.signedBefore(vote.Height, hash) == nil {
		r.host.Anticipate(r.number, order.Anticipation{Payload: r.payloadOf(hash, block), ID: vote.Hash})
	}
}
