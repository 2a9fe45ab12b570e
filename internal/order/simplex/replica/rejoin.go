package replica

import (
	"math/bits"
	"time"
)

// rejoin keeps a validator from contradicting votes that it has forgotten. A rewound disk looks like any restart, so
// every start goes through it.
//
// A validator signs in a slot only after a quorum has signed in the one before. At least f + 1 of that quorum are honest others
// with their disks, and one of them is among any that make a quorum with the starter. So once those have answered a fresh nudge,
// the starter can have signed nothing past the slot after the one that they put it in. It abstains through there, and asks for
// blocks meanwhile. If the others cannot get there without it, it resumes from its own pledge.
//
// A guest may have voted in a later epoch. It is not one of this epoch's faults, so it needs a whole quorum. It has
// caught up only once that slot has passed, so that a newcomer can vote from the moment that it has its seat.
type rejoin struct {
	// answered has a bit for each seat that has echoed this start's nonce, and for the starter's own.
	answered uint
	proved   bool
	// askedBack has a bit for each seat that has been nudged in answer to its own nudge.
	askedBack uint
	// fellows has a bit for each seat that abstained before that. They started together, even if some have resumed since.
	fellows uint
	// height is the finalized height that they proved, and horizon the last slot to abstain in.
	height, horizon uint64
	// finalSlot is that of the last block that it has handed to the host.
	finalSlot uint64
	// resumeAt is when to stop abstaining if the ledger is still where it was stuckAt.
	resumeAt time.Duration
	stuckAt  uint64
	resumed  bool
}

// headway is how far the others have come without a starter. Only a final block counts, since liars could let its slots pass
// one by one, and stop the ledger for two timeouts with each.
func (r *Replica) headway() uint64 { return r.finalized.slot + 1 }

// inStep reports whether the replica has a seat, and has executed all that its peers proved.
func (r *Replica) inStep() bool {
	return r.seat != guest && r.rejoin.proved && r.delivered >= r.rejoin.height
}

func (r *Replica) keepsUp() bool {
	return r.finalized.height < r.delivered+leadWindow
}

// horizon returns the last slot to abstain in.
func (r *Replica) horizon() uint64 {
	// Nobody votes ahead before a voteWindow of blocks is final, and the proof would show such a slot. So a founder that has only
	// missed the first votes is not one more fault for long.
	if j := &r.rejoin; j.horizon == 0 || r.number == 0 && j.height == 0 && j.horizon < voteWindow {
		return j.horizon
	}
	return r.rejoin.horizon + r.unseenSlots()
}

func (r *Replica) maySign(slot uint64) bool {
	return r.inStep() && (slot > r.horizon() || r.rejoin.resumed)
}

// PastForgotten is as in order.Rejoiner. With one slot open at a time, any new block will do.
func (r *Replica) PastForgotten() bool {
	return !r.othersMayBeAhead() || r.rejoin.proved && r.rejoin.finalSlot >= r.horizon()
}

// showsItsVotes reports whether the replica's status is as recent as its votes, which it is not while it replays an
// epoch that it had left.
func (r *Replica) showsItsVotes() bool {
	return r.log.Pledge().GetEpoch() <= r.number
}

// receiveEcho counts an answer. One from a later epoch proves nothing that this replica can check, so it must follow first.
func (r *Replica) receiveEcho(seat int, m *Message) {
	j := &r.rejoin
	if j.proved || m.Echo != r.config.Nonce || m.Epoch > r.number {
		return
	}
	j.answered |= 1 << seat
	if r.seat != guest {
		j.answered |= 1 << r.seat
	}
	if bits.OnesCount(j.answered) >= r.set.Quorum() {
		j.proved, j.height, j.horizon = true, r.finalized.height, r.provedSlot()+1
		r.restartTimer()
	}
}

func (r *Replica) considerRejoining() {
	j := &r.rejoin
	if r.seat == guest {
		r.expect(r.horizon())
	}
	// The ledger may have gone far past the proved height while this replica worked its way there.
	atTip := j.proved && r.delivered >= j.height && r.keepsUp()
	r.reachedTip = r.reachedTip || atTip
	r.caughtUp = r.caughtUp || atTip && (r.seat != guest || r.finalized.slot >= r.horizon())
	// Its folder counts as stale until then, even if it resumes, and an idle ledger would take long to get there.
	if r.inStep() && !r.PastForgotten() && r.demanded < r.horizon() && r.config.Forgetful != nil && r.config.Forgetful() {
		r.greet = true
		r.grant(r.horizon())
	}
	if !r.inStep() || r.maySign(r.slot()) {
		j.resumeAt = 0
		return
	}
	abstaining := 1
	for seat, p := range r.seated() {
		if p.abstaining || j.fellows&(1<<seat) != 0 {
			abstaining++
		}
	}
	switch {
	case abstaining > r.set.Faulty() || j.stuckAt == r.headway() && r.now >= j.resumeAt:
		j.resumed, j.resumeAt = true, 0
	case j.stuckAt != r.headway():
		r.greet = r.greet || j.stuckAt == 0
		j.stuckAt, j.resumeAt = r.headway(), r.now+2*min(r.timeout(), greatestTimeout)
		r.grant(r.horizon())
	}
}

// clearOfPastVotes reports, as an epoch ends, whether its last block is too new for this validator to have executed it
// before it started. If so, it has signed nothing in the next epoch, and need not abstain there.
func (r *Replica) clearOfPastVotes() bool {
	last, _ := r.log.Final(r.at(r.delivered))
	return r.rejoin.proved && r.log.Block(last.Hash).GetSlot() > r.horizon()
}
