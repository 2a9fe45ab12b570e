package replica

import (
	"time"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

const (
	// forcedGap is the usual time between blocks that are made only because a peer asked, as a liar may do all day.
	forcedGap = 25 * time.Millisecond
	// largePayload takes so long to send on a slow link that certificates go ahead of it, in a message of their own.
	largePayload = 128 << 10
)

// proposer is a replica's state as leader.
type proposer struct {
	// proposal is the latest that it made, with its justification.
	proposal *simplexpb.Message
	// pacedUntil is when the blocks so far would allow an empty one, if each had left its forcedGap.
	pacedUntil time.Duration
	// spreadNotarized and spreadFinalized are the latest slots whose certificates it has sent to everyone.
	spreadNotarized, spreadFinalized uint64
	// mayHaveInput is false from when the application proposes nothing until something changes.
	mayHaveInput bool
	// demanded is the slot up to which blocks are wanted, even empty ones, and forceAt is when the next is allowed.
	demanded uint64
	forceAt  time.Duration
}

func (r *Replica) demand(slot uint64) {
	r.demanded = max(r.demanded, slot)
}

// propose makes a block for the current slot, if this replica leads and there is a reason for one. A proposal is not
// signed and binds nobody, so it needs no sync, and goes out even while the leader abstains.
func (r *Replica) propose() {
	r.forceAt = 0
	slot := r.slot()
	spoken := max(r.proposal.GetProposal().GetSlot(), r.voted, r.skippedSlot)
	if r.Leader() != r.seat || !r.inStep() || r.transferring() {
		return
	}
	if spoken >= slot {
		r.proposeEarly()
		return
	}
	if r.notarized.slot > r.finalized.slot && r.ballots.skipping(r.notarized.slot) > r.set.Faulty() {
		r.demand(slot) // Only a child can make that block final now.
	}
	block := &simplexpb.Block{Epoch: r.number, Slot: slot, Height: r.base + 1}
	if parent := r.notarized; parent.slot > 0 {
		block.Height, block.Parent = parent.height+1, parent.hash[:]
	}
	skipped := r.skipCertificate()
	roomy := r.within(leadWindow, block.Height)
	if !roomy && skipped == nil {
		return
	}
	// After a restart, the slot that was reserved may well be skipped, so it gets no inputs.
	if roomy && slot > r.forfeited && (r.mayHaveInput || slot <= r.demanded) {
		r.mayHaveInput = r.fill(block)
	}
	if block.Payload == nil {
		if slot > r.demanded {
			return
		}
		// A starter's slots may pass in one burst.
		if allowed := r.pacedUntil - forcedGap*time.Duration(r.unseenSlots()); r.now < allowed {
			r.forceAt = allowed
			return
		}
		r.pacedUntil += forcedGap
	}
	r.pacedUntil = max(r.pacedUntil, r.now+forcedGap)
	r.proposal = &simplexpb.Message{Proposal: block, Notarized: r.notarized.proof, Skipped: skipped}
	if len(block.Payload) >= largePayload {
		r.spread()
	}
	r.proposal.Finalized = r.unspread().Finalized
	r.announce(r.proposal)
	r.offers[r.seat] = offer{block, hashBlock(block), skipped != nil}
	r.expect(slot)
}

// repeatProposal sends the current slot's proposal again, and any early ones, to a seat that may have missed them.
func (r *Replica) repeatProposal(seat int) {
	if block := r.proposal.GetProposal(); block.GetSlot() == r.slot() {
		r.send(r.keys[seat], r.proposal)
		for _, early := range r.openChain() {
			if early.Slot > block.Slot {
				r.send(r.keys[seat], &simplexpb.Message{Proposal: early.Block})
			}
		}
	}
}

// skipCertificate returns the certificate by which the replica entered its slot, or nil if that was a notarization.
func (r *Replica) skipCertificate() *simplexpb.Certificate {
	if r.skipped.slot > r.notarized.slot {
		return r.skipped.proof
	}
	return nil
}
