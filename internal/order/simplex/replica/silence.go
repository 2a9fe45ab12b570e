package replica

import (
	"time"

	"harbourline.example/calltree/internal/order"
)

// A site that is cut off breaks no link, so its leader would be waited for like a slow one. The timeout must allow for a stall
// of one machine, and does not begin until a block is overdue. But the machines of a site do not stall together.
//
// So when the leader of a steady ledger falls quiet, its distant followers call the roll, with a nudge that demands no block. If
// neither the leader nor any seat beside it answers in the time that their distance explains, the site is lost. A leader that is
// alone at its site, or whose neighbours answer, has a whole timeout from its last word.
//
// That leads only to a wish, which ends with the leader's next block. A liar beside an honest leader gains nothing by keeping
// silent, unless that leader stalls too.

// steadyBlocks must have followed each other without a silence. So a thin or idle ledger calls no roll.
const steadyBlocks = 8

// rollCall is a follower's watch on its leader's silence.
type rollCall struct {
	// streak counts the finalizations since the last silence, and called says that this one has been asked about.
	streak int
	called bool
}

// quietAt returns when the leader will have been silent for longer than it is between two blocks.
func (r *Replica) quietAt() time.Duration {
	return r.wordAt + leastTimeout/4 + r.config.Pace.Gap() + r.distanceAtWord
}

// noteWord follows the leader's latest message.
func (r *Replica) noteWord() {
	heard := r.peers[r.Leader()].heard
	if heard == r.wordAt {
		return
	}
	if r.roll.called || heard > r.quietAt() {
		r.roll = rollCall{}
	}
	r.wordAt, r.distanceAtWord = heard, r.roundTrip()+r.lag
}

// watchSilence returns when it should be called again, or 0.
func (r *Replica) watchSilence() (next time.Duration) {
	follows := r.inStep() && r.Leader() != r.seat && r.wish <= r.term
	if r.roll.streak < steadyBlocks || !follows || r.peers[r.Leader()].abstaining || !r.placed() || !r.far() {
		return 0
	}
	if !r.roll.called {
		if r.now < r.quietAt() {
			return r.quietAt()
		}
		r.roll.called = true
		call := r.nudge(false)
		call.Nudge.Due = 0
		r.callEveryone(call)
	}
	if at := r.silenceEnds(); r.now < at {
		return at
	}
	if r.voted >= r.slot() {
		r.skipWanted = r.slot()
	}
	r.wishForNextLeader()
	return 0
}

// silenceEnds returns when to give up on a leader that has not answered the roll.
func (r *Replica) silenceEnds() time.Duration {
	leader := r.Leader()
	at, alone := r.absentAt(leader), true
	patient := max(at, r.wordAt+r.timeoutAt(r.distanceAtWord), r.peers[leader].calledAt+r.timeoutAt(r.distanceAtWord)/2)
	for seat := range r.keys {
		if !r.isBeside(seat, leader) {
			continue
		}
		if seat == r.seat || r.peers[seat].answered {
			return patient
		}
		at, alone = max(at, r.absentAt(seat)), false
	}
	if alone {
		return patient
	}
	return min(at, patient)
}

func (r *Replica) absentAt(seat int) time.Duration {
	return r.peers[seat].calledAt + r.timeToAnswer(seat)
}

// isBeside reports whether a leader has said that a seat is at its site.
func (r *Replica) isBeside(seat, leader int) bool {
	s := r.peers[leader].survey
	return s != nil && seat < len(s.Trips) && 0 < s.Trips[seat] && s.Trips[seat] < order.FarTrip
}
