package replica

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// voter is a replica's own votes.
type voter struct {
	// The latest slots in which it has voted for a block, and to skip.
	voted, skippedSlot uint64
	// finalizing is the latest block that it has decided to finalize. Until it has cast that vote, finalizeBy is when it must.
	finalizing statement
	finalizeBy time.Duration
	// reserved is the slot up to which its synced pledge allows it to have voted for a block. The pledge from before a
	// restart allowed that up to forfeited, so it never votes for a block there.
	reserved, forfeited uint64
	// spoiled is the slot up to which its votes are spent on blocks that lead nowhere.
	spoiled uint64
	// skipWanted is the latest slot that it has lost patience with.
	skipWanted uint64
	// inherited is the last slot in which an earlier leader may have had votes.
	inherited uint64
	// offers holds each seat's latest justified proposal, since a seat may lead before this replica knows it.
	offers []offer
	// early holds each seat's latest proposals whose parents were not yet notarized, in the order of their slots.
	early [][]offer
	// expanded holds the payloads of the latest compressed blocks.
	expanded [leadWindow + openBlocks]expanded
	// origins says who proposed the latest blocks that it voted for, by height.
	origins [leadWindow + openBlocks]origin
	// intended are the statements that it will sign once its pledge is durable, and signed the latest that it has.
	intended []*simplexpb.Statement
	signed   [kinds]*simplexpb.Vote
}

type offer struct {
	*simplexpb.Block
	hash      blocklog.Hash
	afterSkip bool
}

type origin struct {
	hash     blocklog.Hash
	proposer order.NodeKey
}

func (r *Replica) proposerOf(height uint64, hash blocklog.Hash) order.NodeKey {
	if o := r.origins[height%uint64(len(r.origins))]; o.hash == hash {
		return o.proposer
	}
	return order.NodeKey{}
}

// recall takes up the pledge from before a restart. If that is of a later epoch, the log also has this epoch's last
// finalization, and the replica is not in step until it has replayed past it.
func (r *Replica) recall(pledge *simplexpb.Pledge) {
	if pledge != nil && pledge.Epoch == r.number {
		r.reserved, r.forfeited, r.spoiled = pledge.Voted, pledge.Voted, pledge.Voted
		r.skippedSlot, r.skipWanted = pledge.Skipped, pledge.Skipped
		r.notarized, r.skipped = trusted(pledge.Notarization), trusted(pledge.Skip)
		r.expect(max(r.forfeited, r.notarized.slot))
	}
}

// receiveProposal keeps a seat's first proposal for a slot. It returns false if the proposal turns out to be unjustified.
func (r *Replica) receiveProposal(seat int, m *Message) bool {
	if block := m.Proposal; block.GetSlot() <= r.offers[seat].GetSlot() || block.Epoch != r.number || block.Height <= r.tip {
		return true
	}
	r.noteOvertaking(seat, offer{Block: m.Proposal, hash: m.hash}.statement())
	if isEarly(m) {
		r.keepEarly(seat, offer{Block: m.Proposal, hash: m.hash})
		r.takeUpEarly()
		return true
	}
	parent, justified := r.justify(m)
	if !justified {
		return false
	}
	if previous := r.offers[seat]; previous.Block != nil && previous.hash == parent.hash {
		r.store(previous)
	}
	r.offers[seat] = offer{m.Proposal, m.hash, parent.slot+1 < m.Proposal.Slot}
	r.storeCertifiedOffers()
	return true
}

// justify checks that a proposal's parent is notarized, and that every slot between them is skipped. The parent need
// not be the latest notarized block that this replica knows: a liar may have kept that one from an honest leader.
func (r *Replica) justify(m *Message) (parent certificate, justified bool) {
	block := m.Proposal
	if len(block.Parent) == 0 {
		justified = block.Height == r.base+1
	} else {
		parent = r.notarized
		if !bytes.Equal(parent.hash[:], block.Parent) {
			parent, justified = r.check(m.Notarized)
			if !justified {
				return parent, false
			}
		}
		justified = parent.slot > 0 && bytes.Equal(parent.hash[:], block.Parent) && block.Height == parent.height+1
	}
	if !justified || parent.slot >= block.Slot {
		return parent, false
	}
	if parent.slot+1 == block.Slot {
		return parent, true
	}
	skipped, valid := r.check(m.Skipped)
	return parent, valid && skipped.slot+1 == block.Slot && skipped.since <= parent.slot
}

// storeCertifiedOffers keeps the blocks that a quorum accepted without this replica's vote.
func (r *Replica) storeCertifiedOffers() {
	for seat, o := range r.offers {
		for _, early := range slices.Backward(r.early[seat]) { // A child shows that its parent is wanted.
			r.storeIfCertified(early)
		}
		r.storeIfCertified(o)
	}
}

func (r *Replica) storeIfCertified(o offer) {
	if o.GetHeight() <= r.tip || r.log.Has(o.hash) {
		return
	}
	final, _ := r.log.Final(r.at(o.Height))
	if o.hash == final.Hash || o.hash == r.notarized.hash || slices.Contains(r.wantedBlocks(), o.hash) {
		r.store(o)
	}
}

func (r *Replica) store(o offer) {
	if !r.log.Has(o.hash) && o.Height > r.tip {
		if r.within(voteWindow, o.Height) {
			r.host.Preview(r.payloadOf(o.hash, o.Block))
		}
		r.log.Add(o.hash, o.Block)
	}
}

// vote decides what to sign. These are the protocol's three rules.
func (r *Replica) vote() {
	slot := r.slot()
	if o := r.offers[r.Leader()]; o.GetSlot() == slot && max(r.voted, r.forfeited) < slot && r.maySign(slot) &&
		(r.within(voteWindow, o.Height) || o.afterSkip && len(o.Payload) == 0) {
		r.voteFor(o)
	} else {
		r.voteAhead()
	}
	if n := r.notarized; n.slot > max(r.finalizing.slot, r.finalized.slot, r.skippedSlot) && r.finalizeBy == 0 &&
		r.maySign(n.slot) && r.holds(n) {
		r.finalizing, r.finalizeBy = n.statement, r.now+min(r.config.Pace.Gap(), longestHold)
	}
	if r.givesUp(slot) && r.maySign(slot) {
		if last := r.signed[skip].GetStatement(); last.GetSlot() != slot || last.GetSince() != r.notarized.slot {
			r.skipWanted, r.skippedSlot = slot, slot
			r.intend(&simplexpb.Statement{Kind: skip, Slot: slot, Since: r.notarized.slot})
		}
	}
}

func (r *Replica) voteFor(o offer) {
	r.store(o)
	r.voted, r.origins[o.Height%uint64(len(r.origins))] = o.Slot, origin{o.hash, r.keys[r.Leader()]}
	r.intend(&simplexpb.Statement{Kind: notarize, Slot: o.Slot, Height: o.Height, Hash: o.hash[:]})
	r.expect(o.Slot)
}

// givesUp reports whether to skip a slot. Once f + 1 have, it cannot be finalized, so there is nothing to wait for.
func (r *Replica) givesUp(slot uint64) bool {
	skipping := r.ballots.skipping(slot)
	return r.skipWanted == slot || slot <= r.spoiled || skipping > r.set.Faulty() || r.isInherited(slot) && skipping > 0
}

// isInherited reports whether the old leader may have had votes in a slot. Others may have been a slot further when it went, and
// have voted ahead from there.
func (r *Replica) isInherited(slot uint64) bool { return slot <= r.inherited }

// inheritSlot keeps a new leader from being timed out in a slot whose votes the old one has split. Whoever has voted in
// it skips it at once, and the others follow the first that does.
func (r *Replica) inheritSlot() {
	r.inherited, r.spoiled = r.slot()+1+r.slotsAhead(), max(r.spoiled, r.voted)
}

// endInheritance notes that a quorum was free to vote for the new leader's block, and so is free in every later slot.
func (r *Replica) endInheritance() {
	if r.offers[r.Leader()].hash == r.notarized.hash {
		r.inherited = 0
	}
}

func (r *Replica) intend(s *simplexpb.Statement) {
	s.Epoch = r.number
	r.intended = append(r.intended, s)
}

// sync makes the log durable, and reports whether it could. A replica that takes part adds its pledge first. The pledge
// reserves the vote for a block in the present slot, so that vote will need no sync of its own.
func (r *Replica) sync() bool {
	reserved := r.reserved
	if r.inStep() {
		reserved = r.reservation()
		r.log.SetPledge(&simplexpb.Pledge{
			Epoch: r.number, Voted: reserved, Skipped: r.skippedSlot, Notarization: r.notarized.proof, Skip: r.skipCertificate(),
			Term: r.term,
		})
	}
	began := r.host.Now()
	err := r.log.Sync()
	r.noteSync(r.host.Now() - began)
	if r.fail(err) {
		return false
	}
	r.reserved = reserved
	return true
}

// mustSync reports whether the pledge on disk does not cover the intended votes.
func (r *Replica) mustSync() bool {
	return slices.ContainsFunc(r.intended, func(s *simplexpb.Statement) bool { return s.Kind != notarize || s.Slot > r.reserved })
}

// cast makes sure that the disk covers the intended votes, and only then signs, sends and counts them. It reports
// whether there were any.
func (r *Replica) cast() bool {
	if len(r.intended) == 0 {
		return false
	}
	if r.mustSync() {
		r.sendProposal(new(simplexpb.Message))
		if !r.sync() {
			return false
		}
	}
	var votes [kinds]*simplexpb.Vote
	for _, s := range r.intended {
		signature, err := r.host.Sign(r.digest(s))
		if r.fail(err) {
			return false
		}
		votes[s.Kind] = &simplexpb.Vote{Statement: s, Signature: signature}
		r.signed[s.Kind] = votes[s.Kind]
	}
	r.intended = r.intended[:0]
	m := &simplexpb.Message{Notarize: votes[notarize], Finalize: votes[finalize], Skip: votes[skip]}
	if m.Finalize != nil || m.Skip != nil {
		// Liars may have shown these to some validators only, and the others cannot vote alike without them.
		m.Notarized, m.Skipped = r.notarized.proof, r.skipCertificate()
	}
	r.route(m)
	for _, vote := range votes {
		if vote != nil {
			r.tally(r.seat, vote)
		}
	}
	return true
}

// status is all that a peer needs to hear from this replica, however many messages it has missed.
func (r *Replica) status() *simplexpb.Message {
	return &simplexpb.Message{
		Finalized: r.finalized.proof, Notarized: r.notarized.proof, Skipped: r.skipCertificate(),
		Notarize: r.signed[notarize], Finalize: r.signed[finalize], Skip: r.signed[skip],
	}
}
