package replica

import (
	"slices"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
)

// Between distant validators, the votes to finalize a block take one delay, and the signatures of its result take another.
// The two can travel together. A replica that votes to finalize a block, or a descendant, shows it to the application, whose
// signature then implies that the replica never skips its slot. No quorum can skip a slot that a quorum has signed for, so such a
// block is certain to become final.
//
// That holds only if they all mean the same block, and the application signs a result, which does not name its slot. A
// liar could propose one payload in several slots, have each skipped, and gather signatures from all of them. So a replica
// anticipates only a block whose ancestor at a fixed depth is final, with no slot skipped since. All who anticipate a height know
// that ancestor, and so mean the same slot. Counting from each one's own last final block would be simpler, but theirs differ.

// anticipator is what a replica knows of the blocks that it may show before they are final.
type anticipator struct {
	// anticipated is the last height that the host was shown before it was final.
	anticipated uint64
	// unbrokenFrom is a final height since which each final block has been in the slot after its parent's, or 0.
	unbrokenFrom uint64
}

// unbroken reports whether no slot lies empty between two blocks of one chain.
func unbroken(a, b statement) bool { return b.slot-a.slot == b.height-a.height }

// noteRun comes before a later finalization is adopted.
func (r *Replica) noteRun(next statement) {
	if r.unbrokenFrom == 0 || !unbroken(r.finalized.statement, next) {
		r.unbrokenFrom = next.height
	}
}

// anticipate does not wait for the sync of the vote to finalize. The signature leaves only after that (Recording).
func (r *Replica) anticipate() {
	top, first, depth := r.finalizing, max(r.anticipated, r.handed)+1, uint64(1)
	if r.othersMayBeAhead() {
		depth = Anticipations
	}
	if first > top.height || first <= r.finalized.height ||
		r.unbrokenFrom == 0 || r.unbrokenFrom+depth > first || !unbroken(r.finalized.statement, top) {
		return
	}
	// It would be safe in an inherited slot, but others are skipping that, and an abandoned block costs a replay.
	if slot := top.slot - (top.height - first); slot <= r.skippedSlot || !r.maySign(slot) || r.isInherited(slot) {
		return
	}
	if r.slotsAhead() == 0 {
		depth = 1
	}
	for _, hash := range r.chainTo(top, first) {
		// A block that was signed before a restart waits until the two results can be compared.
		block := r.log.Block(hash)
		if block == nil || block.Height > r.handed+depth || r.signedBefore(block.Height, hash) != nil {
			return
		}
		r.anticipated = block.Height
		r.host.Anticipate(r.number, order.Anticipation{
			Height: block.Height, Payload: r.payloadOf(hash, block), ID: hash[:], Parent: block.Parent,
		})
	}
}

// chainTo returns the blocks from a height up to one that is held with its ancestors.
func (r *Replica) chainTo(top statement, from uint64) (chain []blocklog.Hash) {
	for hash, height := top.hash, top.height; height >= from; height-- {
		chain = append(chain, hash)
		hash, _ = r.log.Parent(hash)
	}
	slices.Reverse(chain)
	return chain
}
