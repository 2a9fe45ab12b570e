package replica

import (
	"bytes"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// A block is notarized two delays after it is proposed, and between distant validators inputs would wait that long for
// the next slot. So a distant leader proposes one slot early, on a parent that is still being voted on. The proposal is
// set aside until its parent is notarized, and is then checked like any other. The rules for voting do not change, and
// a block can be made once in every delay.

// proposeEarly makes a block for the slot after the one in which the leader has voted for its own proposal.
func (r *Replica) proposeEarly() {
	if r.isInherited(r.slot()) { // It may be notarized and skipped too, and a second proposal would then split the next one.
		return
	}
	parent := r.offers[r.seat]
	if r.early[r.seat].GetSlot() > r.slot() || parent.GetSlot() != r.slot() || r.voted != r.slot() || r.givesUp(r.slot()) ||
		parent.Height >= r.delivered+leadWindow || !r.mayHaveInput || !r.gainsByProposingEarly() {
		return
	}
	block := &simplexpb.Block{Epoch: r.number, Slot: parent.Slot + 1, Height: parent.Height + 1, Parent: parent.hash[:]}
	if r.mayHaveInput = r.fill(block); !r.mayHaveInput {
		return
	}
	m := r.unspread()
	m.Proposal = block
	r.broadcast(m)
	r.early[r.seat] = offer{Block: block, hash: hashBlock(block)}
}

// gainsByProposingEarly reports whether the machines have room for a block in every delay. Otherwise an early proposal only
// waits for its parent, and its votes for the parent's sync.
func (r *Replica) gainsByProposingEarly() bool {
	return r.far() && r.config.Pace.Gap() < r.roundTrip()/2
}

// isEarly reports whether a proposal comes with no claim that its parent is notarized.
func isEarly(m *Message) bool {
	return len(m.Proposal.Parent) > 0 && m.Skipped == nil && !bytes.Equal(m.Proposal.Parent, m.Notarized.GetStatement().GetHash())
}

// takeUpEarly turns the early proposals on the latest notarized block into ordinary ones.
func (r *Replica) takeUpEarly() {
	for seat, o := range r.early {
		if o.GetSlot() != r.notarized.slot+1 || !bytes.Equal(o.Parent, r.notarized.hash[:]) {
			continue
		}
		m := &simplexpb.Message{Proposal: o.Block, Notarized: r.notarized.proof}
		if r.early[seat] = (offer{}); seat == r.seat {
			r.proposal = m
		}
		r.receiveProposal(seat, &Message{m, o.hash})
	}
}
