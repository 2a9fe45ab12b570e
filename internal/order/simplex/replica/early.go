package replica

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// A block is notarized a round trip after it is proposed, and between distant validators inputs would wait that long for the
// next slot. So a distant leader proposes a chain of blocks early, each on a parent that is still being voted on, and a validator
// votes ahead: for the child, in the very next slot, of the block that it last voted for.
//
// The argument for safety needs a notarized block's parent to be notarized. It is enough that the parent could be, with the
// liars' votes, since it then has no rival. Each honest voter of the child had seen that, or had voted for the parent too. So the
// parent may never have a certificate of its own, and nothing relies on one.
//
// A validator still enters a slot only by a certificate. If the chain breaks, the slots in which it has voted ahead are spoiled,
// and it skips each as it enters it.

func (o offer) isChildOf(parent statement) bool {
	return o.GetSlot() == parent.slot+1 && o.Height == parent.height+1 && bytes.Equal(o.Parent, parent.hash[:])
}

func (o offer) statement() statement {
	return statement{kind: notarize, slot: o.GetSlot(), height: o.GetHeight(), hash: o.hash}
}

// earlyChild returns a seat's early proposal on a block.
func (r *Replica) earlyChild(seat int, parent statement) (offer, bool) {
	if n := slices.IndexFunc(r.early[seat], func(o offer) bool { return o.isChildOf(parent) }); n >= 0 {
		return r.early[seat][n], true
	}
	return offer{}, false
}

// openChain returns this replica's proposal for its slot, and the early ones that follow from it.
func (r *Replica) openChain() (chain []offer) {
	for o, found := r.offers[r.seat], r.offers[r.seat].GetSlot() == r.slot(); found; {
		chain = append(chain, o)
		o, found = r.earlyChild(r.seat, o.statement())
	}
	return chain
}

// proposeEarly makes a child of the leader's last proposal, once it has voted for that.
func (r *Replica) proposeEarly() {
	// An inherited slot may be notarized and skipped too, and a second proposal would then split the next one.
	contested := r.isInherited(r.slot()) && !r.planned && (!r.offers[r.seat].afterSkip || r.slotsAhead() == 0)
	if !r.mayHaveInput || contested || r.givesUp(r.slot()) {
		return
	}
	chain := r.openChain()
	if len(chain) == 0 || uint64(len(chain)) > r.earlyProposals() {
		return
	}
	parent := chain[len(chain)-1]
	if r.voted != parent.Slot || !r.within(leadWindow, parent.Height+1) {
		return
	}
	block := &simplexpb.Block{Epoch: r.number, Slot: parent.Slot + 1, Height: parent.Height + 1, Parent: parent.hash[:]}
	r.mayHaveInput = r.fill(block)
	if !r.mayHaveInput {
		return
	}
	m := r.unspread()
	m.Proposal = block
	r.announce(m)
	r.keepEarly(r.seat, offer{Block: block, hash: hashBlock(block)})
}

// earlyProposals returns how many the leader makes. Where nobody votes ahead, one waits for its parent's notarization, and gains
// only if the machines have room for a block in every delay.
func (r *Replica) earlyProposals() uint64 {
	ahead := r.slotsAhead()
	if ahead == 0 && r.far() && r.config.Pace.Gap() < r.roundTrip()/2 {
		return 1
	}
	return ahead
}

// isEarly reports whether a proposal comes with no claim that its parent is notarized.
func isEarly(m *Message) bool {
	return len(m.Proposal.Parent) > 0 && m.Skipped == nil && !bytes.Equal(m.Proposal.Parent, m.Notarized.GetStatement().GetHash())
}

// keepEarly keeps the leader's last few early proposals, and the last of any other seat, which may be about to lead.
func (r *Replica) keepEarly(seat int, o offer) {
	kept := slices.DeleteFunc(r.early[seat], func(other offer) bool { return other.Slot >= o.Slot || seat != r.Leader() })
	r.early[seat] = append(slices.Delete(kept, 0, max(len(kept)-mostAhead, 0)), o)
}

// takeUpEarly turns the early proposals on the latest notarized block into ordinary ones, and drops those that it has passed.
func (r *Replica) takeUpEarly() {
	for seat := range r.early {
		o, found := r.earlyChild(seat, r.notarized.statement)
		r.early[seat] = slices.DeleteFunc(r.early[seat], func(other offer) bool { return other.Slot <= r.notarized.slot+1 })
		if !found {
			continue
		}
		m := &simplexpb.Message{Proposal: o.Block, Notarized: r.notarized.proof}
		if seat == r.seat && o.Slot > r.proposal.GetProposal().GetSlot() {
			r.proposal = m
		}
		r.receiveProposal(seat, &Message{m, o.hash})
	}
}

// voteAhead votes for the leader's child of the block that this replica last voted for.
func (r *Replica) voteAhead() {
	last := statementOf(r.signed[notarize].GetStatement())
	o, found := r.earlyChild(r.Leader(), last)
	if found && last.slot >= r.slot() && o.Slot <= r.slot()+r.slotsAhead() && !r.givesUp(r.slot()) && r.maySign(o.Slot) &&
		r.within(voteWindow, o.Height) {
		r.voteFor(o)
	}
}

// reservation returns the slot up to which a sync reserves votes. The next sync comes within about a block, and a restart must
// skip all that are reserved, so it is few.
func (r *Replica) reservation() uint64 {
	const spare = 2
	return max(r.reserved, r.voted, r.slot(), min(r.voted+spare, r.slot()+r.slotsAhead()))
}
