package replica

import (
	"cmp"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Between distant validators, only a block's votes to notarize are on the path of a deal, and only those of the seats that make
// its quorum. So every vote goes to the leader, and the core, which is the seats that have signed the leader's recent
// certificates, also exchange theirs directly. A seat outside the core is in it again as soon as one certificate has needed it.
//
// All else rides on a message that is sent anyway. The leader's votes and certificates go with its proposals, and a follower's
// vote to finalize goes to the leader with its share, and to the core with its next vote. Only routes change, so a leader that
// lies about the core can cost time, as one that withholds certificates can, and is bypassed in the same way.
const (
	// coreSlots is for how many slots one signature keeps a seat in the core.
	coreSlots = 32
	// longestLull bounds the wait for a message to ride on, and longestHold that for the application's signature.
	longestLull = 100 * time.Millisecond
	longestHold = 30 * time.Millisecond
	// shareFollows is how soon the application sends its share, once that is on disk.
	shareFollows = 2 * time.Millisecond
	// perProposedByte is what a byte takes on a busy uplink, at 400 Mbit/s. A smallProposal then holds nothing up.
	perProposedByte = 20 * time.Nanosecond
	smallProposal   = 16 << 10
)

// hush is what a replica knows of the core, and what it has yet to send.
type hush struct {
	// signedIn has the latest slot in which each seat has signed one of the leader's certificates, and shownSlot the latest of all.
	signedIn  [limits.MostSeats]uint64
	shownSlot uint64
	// unsentProposal waits for the leader's own vote, and unsentFinalize for the next vote to notarize, until lullEnds.
	unsentProposal *simplexpb.Message
	unsentFinalize *simplexpb.Vote
	lullEnds       time.Duration
}

// quiet reports whether votes take these routes. They wait for a format of their own, so no earlier release meets them.
func (r *Replica) quiet() bool { return r.slotsAhead() > 0 && r.mayBeQuiet() }

func (r *Replica) mayBeQuiet() bool {
	return r.othersMayBeAhead() && rule.QuietVotes.In(r.config.Format())
}

// noteSigners takes a certificate that the leader has made or sent. It need not be true.
func (r *Replica) noteSigners(proof *simplexpb.Certificate) {
	if proof == nil || proof.Statement.Epoch != r.number {
		return
	}
	slot := min(proof.Statement.Slot, r.provedSlot())
	for seat := range r.keys {
		if proof.Signers&(1<<seat) == 0 {
			continue
		}
		if !r.inCore(seat) {
			r.lullEnds = 0 // The quorum has changed, and the others wait for this seat until they know.
		}
		r.signedIn[seat] = max(r.signedIn[seat], slot)
	}
	r.shownSlot = max(r.shownSlot, slot)
}

// widenCore takes every seat into the core, until a new leader's certificates show otherwise.
func (r *Replica) widenCore() {
	for seat := range r.keys {
		r.signedIn[seat] = r.slot()
	}
}

func (r *Replica) inCore(seat int) bool { return r.shownSlot < r.signedIn[seat]+coreSlots }

// exchangesVotes reports whether this replica and a seat send each other their votes, if they are distant.
func (r *Replica) exchangesVotes(seat int) bool {
	return seat == r.Leader() || r.seat == r.Leader() || r.inCore(seat) && r.inCore(r.seat) || !r.mayBeQuiet()
}

// lull is somewhat more than a gap, and ends before the followers call the roll (quietAt).
func (r *Replica) lull() time.Duration {
	gap := r.config.Pace.Gap()
	return min(2*gap, gap+leastTimeout/5, longestLull)
}

// lulled reports whether another block is likely to come soon, and nothing waits for the last one to be final.
func (r *Replica) lulled() bool {
	return r.now < r.lullEnds && r.anticipated >= r.finalized.height && !r.transferring()
}

// announce sends a proposal, or leaves that until the leader has voted for it.
func (r *Replica) announce(proposal *simplexpb.Message) {
	r.unsentProposal = proposal
	if !r.quiet() {
		r.sendProposal(new(simplexpb.Message))
	}
}

// sendProposal adds the proposal that is waiting, if any, to a message for everyone, and reports whether there was one.
func (r *Replica) sendProposal(m *simplexpb.Message) bool {
	p := r.unsentProposal
	if p == nil {
		return false
	}
	m.Proposal, m.Notarized, m.Finalized, m.Skipped, r.unsentProposal = p.Proposal, p.Notarized, p.Finalized, p.Skipped, nil
	encoded := r.encode(m)
	for seat, key := range r.keys {
		if seat != r.seat {
			r.host.SendWithin(key, encoded, r.yields(seat, len(encoded)))
		}
	}
	r.announced = r.standing()
	return true
}

// yields returns how long a seat's copy of a proposal leaves the uplink to the others. Only one that is further away than the
// quorum waits, and never for long, since it is needed as soon as a near site is lost.
func (r *Replica) yields(seat, bytes int) time.Duration {
	spare := (r.peers[seat].ping - r.roundTrip()) / 2
	if !r.quiet() || r.inCore(seat) || spare < order.FarTrip || bytes < smallProposal {
		return 0
	}
	return min(time.Duration(bytes*(r.set.Quorum()-1))*perProposedByte, order.FarTrip)
}

func (r *Replica) routeQuietly(m *simplexpb.Message) {
	if m.Notarize != nil {
		m.Finalize, r.unsentFinalize, r.lullEnds = cmp.Or(m.Finalize, r.unsentFinalize), nil, r.now+r.lull()
		if !r.sendProposal(m) {
			r.sendTo(m, 0, r.wantsVotes)
		}
		return
	}
	r.unsentFinalize = m.Finalize
	if r.recording {
		r.sendTo(m, shareFollows, r.countsVotes)
	} else {
		r.sendTo(m, 0, r.countsVotes)
	}
}

func (r *Replica) wantsVotes(seat int) bool { return r.exchangesVotes(seat) || r.countsVotes(seat) }

// watchLull sends what has found no message to ride on. It returns when it should be called again, or 0.
func (r *Replica) watchLull() time.Duration {
	switch {
	case !r.lulled():
		r.endLull()
	case r.unsentFinalize != nil || r.hasUnspread():
		return r.lullEnds
	}
	return 0
}

func (r *Replica) endLull() {
	if vote := r.unsentFinalize; vote != nil {
		r.unsentFinalize = nil
		r.sendTo(&simplexpb.Message{Finalize: vote}, 0, func(seat int) bool { return r.exchangesVotes(seat) && seat != r.Leader() })
	}
}

// Recording says that the log has been given signatures of the application. They may leave after the next Advance and a sync.
func (r *Replica) Recording() { r.recording = true }

// finalize casts the vote to finalize. That for an anticipated block waits until the block has been executed, so that the vote
// and the application's signature share one sync. Any signature ends the wait, since it may not leave before the vote is on disk.
func (r *Replica) finalize() {
	n := r.finalizing
	if r.finalizeBy == 0 {
		return
	}
	held := r.now < r.finalizeBy && r.anticipated == n.height && r.notarized.slot == n.slot && r.quiet()
	if !held || r.recording || r.mustSync() {
		r.finalizeBy = 0
		r.intend(&simplexpb.Statement{Kind: finalize, Slot: n.slot, Height: n.height, Hash: n.hash[:]})
	}
}
