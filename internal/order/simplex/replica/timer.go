package replica

import (
	"cmp"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// Half the timeout allows for what a block needs: the gap before it, three round trips and a sync (lag.go). The gap also
// shows how busy the machines are, so it and the sync count for more. The timeout doubles as leaders go, three times for
// each f + 1 of them, since f liars in a row say nothing of how long a block needs. It halves again with each finalization.
//
// It is never learned from how long blocks take. A leader that gathers the votes could draw out any such wait, and so
// win itself patience.
const (
	leastTimeout    = 120 * time.Millisecond
	greatestTimeout = 5 * time.Second
	// The first usualBackoff doublings stop at greatestTimeout. Only when that has run out too do further ones go past it.
	usualBackoff    = 5
	greatestBackoff = usualBackoff + 4
	// A new leader may lack the last few blocks, and is given the time that they take on a link of 40 Mbit/s.
	inheritedBlocks  = 4
	perInheritedByte = 200 * time.Nanosecond
)

// pace is what a replica has learned of how fast its ledger is.
type pace struct {
	// syncTime is that of its own disk, lag is from measureLag, and trip from measureTrip.
	syncTime, lag, trip time.Duration
	// lookedAt is when it last looked for lapses, and troubledAt when it last had one itself.
	lookedAt, troubledAt time.Duration
	// backoff counts the changes of leader that finalizations have not undone.
	backoff int
	// inheritance is that time. It is granted until a block above inheritedHeight is final.
	inheritance     time.Duration
	inheritedHeight uint64
}

// unmeasured is the Pace of a host that gives none.
type unmeasured struct{}

func (unmeasured) Gap() time.Duration                    { return 0 }
func (unmeasured) RoundTrip(order.NodeKey) time.Duration { return 0 }

// timer is how a replica notices that its ledger is stuck. It runs only while a block is due, so an idle ledger is
// silent. After half the timeout the replica nudges everyone, which repairs lost messages, starts their timers, and
// obliges the leader to propose. After the other half, it skips the slot and wishes for another leader.
//
// A skipped slot is not progress. Two liars and the least patient validator can have every slot skipped, and the
// leader goes only when the others time out too.
type timer struct {
	// due is the slot that the replica waits to see finalized.
	due uint64
	// The half that began at since ends at alarm.
	since, alarm time.Duration
	nudged       bool
	// expired says that a timeout has led to the present wish.
	expired bool
	// headStart is how long the leader had been quiet at the last finalization, until it speaks. The followers can
	// finish a dead leader's last block among themselves, and that must not win it half a timeout more.
	headStart time.Duration
	// distanceAtWord is the round trip and the lag as they were when the leader last spoke, at wordAt.
	distanceAtWord, wordAt time.Duration
	// greet asks for a nudge at once.
	greet bool
	roll  rollCall
}

// expect notes that a slot, or a later one, should be finalized soon.
func (r *Replica) expect(slot uint64) {
	r.due = max(r.due, slot)
}

// termsPerDoubling is 1 for up to nine seats.
func (r *Replica) termsPerDoubling() int { return (r.set.Witnesses() + 2) / 3 }

func (r *Replica) timeout() time.Duration {
	doublings := min(r.backoff/r.termsPerDoubling(), greatestBackoff) // The ledger may have shrunk.
	doubled := min(r.usualTimeout()<<doublings, greatestTimeout)
	if doublings > usualBackoff {
		doubled = greatestTimeout << (doublings - usualBackoff)
	}
	return max(doubled, 6*r.lag) + r.inheritance + r.detour()
}

// detour allows for a leader that is further away than the quorum. It goes by the distance that places leaders, so a liar that
// seems remote soon loses the lead for that.
func (r *Replica) detour() time.Duration {
	own := r.peers[r.seat].survey
	if own == nil || r.Leader() >= len(own.Trips) || own.Trips[r.Leader()] > greatestTrip {
		return 0
	}
	return 6 * max(own.Trips[r.Leader()]-r.roundTrip()-order.FarTrip, 0)
}

func (r *Replica) usualTimeout() time.Duration { return r.timeoutAt(r.roundTrip() + r.lag) }

func (r *Replica) timeoutAt(distance time.Duration) time.Duration {
	return min(leastTimeout+3*r.config.Pace.Gap()+6*distance, greatestTimeout)
}

// halfTimeout does not grow while a proven leader is silent. It grows when seats drop out, since the quorum is then further away,
// but a leader that has dropped out with them should not be waited for any longer. One that is alive answers the nudge.
func (r *Replica) halfTimeout() time.Duration {
	half := r.timeout() / 2
	if answered := r.nudged && !r.isSilent(r.Leader()); r.backoff > 0 || answered || r.Leader() == r.seat || r.wordAt == 0 {
		return half
	}
	return min(half, max(r.timeoutAt(r.distanceAtWord)/2, 3*r.distanceAtWord)+r.detour()/2)
}

// restartTimer marks progress. A starter that still lacks answers must go on asking, however well the others do.
func (r *Replica) restartTimer() {
	if r.rejoin.proved {
		r.alarm, r.nudged = 0, false
	}
}

// waiting reports whether the replica waits for its peers. One that has blocks to execute waits for nobody.
func (r *Replica) waiting() bool {
	return r.seat == guest || !r.rejoin.proved || r.due > r.finalized.slot && r.delivered == r.tip
}

// arm looks again during a long wait, whose reason may have gone.
func (r *Replica) arm(since time.Duration, nudged bool) {
	r.since, r.alarm, r.nudged = since, min(since+r.halfTimeout(), r.now+greatestTimeout/2), nudged
}

func (r *Replica) watch() {
	if r.greet {
		r.greet = false
		r.nudgeEveryone(true)
	}
	switch {
	case !r.waiting():
		r.restartTimer()
	case r.alarm == 0 && r.headStart < r.halfTimeout():
		r.arm(r.now-r.headStart, r.nudged)
	case r.now < r.alarm:
	case r.alarm != 0 && r.now < r.since+r.halfTimeout(): // The timeout is long, or has grown meanwhile.
		r.arm(r.since, r.nudged)
		r.nudgeAbsent()
	case r.nudged && r.inStep() && r.delivered >= r.finalized.height:
		r.skipWanted, r.expired = r.slot(), true
		r.arm(r.now, false)
		r.wishForNextLeader()
		r.forgetSilentWishes()
	default:
		// The second half counts from now, so a replica that was itself stalled gives its peers time to answer.
		r.arm(r.now, true)
		if r.due > r.finalized.slot {
			r.demand(max(r.due, r.slot())) // A notarized block that some have skipped needs a child to make it final.
		}
		r.nudgeEveryone(false)
	}
}

func (r *Replica) nudgeEveryone(missed bool) { r.callEveryone(r.nudge(missed)) }

func (r *Replica) callEveryone(nudge *simplexpb.Message) {
	for seat := range r.keys {
		p := &r.peers[seat]
		p.calledAt, p.answered = cmp.Or(p.calledAt, r.now), false
	}
	r.broadcast(nudge)
}

// nudgeAbsent repeats the question to the seats that have not answered it. The wait may be long only because they have not.
func (r *Replica) nudgeAbsent() {
	for seat, key := range r.keys {
		if r.isAbsent(seat) {
			r.send(key, r.nudge(false))
		}
	}
}

// nudge asks for the proposal too only if messages may have been missed. One that is merely late is still on its way, and a
// second copy would make the next one later.
func (r *Replica) nudge(missed bool) *simplexpb.Message {
	m := r.status()
	wantsProposal := missed && r.voted < r.slot() && r.offers[r.Leader()].GetSlot() < r.slot()
	m.Nudge = &simplexpb.Nudge{Nonce: r.config.Nonce, Due: r.due, WantsProposal: wantsProposal}
	m.Survey = r.ownSurvey()
	return m
}

func (r *Replica) answerNudge(from order.NodeKey, seat int, m *Message) {
	answer := r.status()
	answer.Survey = r.ownSurvey()
	if r.showsItsVotes() {
		answer.Echo = m.Nudge.Nonce
		// A peer that has started later has missed this starter's own nudge. Waiting to repeat it would leave it to abstain alone.
		if j := &r.rejoin; !j.proved && (j.answered|j.askedBack)&(1<<seat) == 0 {
			j.askedBack |= 1 << seat
			answer.Nudge = &simplexpb.Nudge{Nonce: r.config.Nonce}
		}
	}
	r.send(from, answer)
	if m.Epoch != r.number || r.observes(from) {
		return
	}
	r.grant(min(m.Nudge.Due, r.slot()+1+r.unseenSlots()))
	if seat == guest {
		return
	}
	r.peers[seat].copyUntil = r.now + copyFor
	if m.Nudge.WantsProposal {
		r.repeatProposal(seat)
	}
}

// grant takes up a wait for a slot that has gone on too long: it needs a block, whether or not there is any input.
func (r *Replica) grant(due uint64) {
	r.expect(due)
	r.demand(due)
}

// noteNotarization gives a leader's block time to be finalized, before the leader makes another just for its sake. The
// others count only finalization as progress.
func (r *Replica) noteNotarization() {
	r.expect(r.notarized.slot)
	if r.Leader() == r.seat {
		r.restartTimer()
	}
}

func (r *Replica) noteFinalization() {
	r.confirmLeader()
	r.bid()
	r.roll.streak++
	if r.finalized.height > r.inheritedHeight {
		r.inheritance = 0
	}
	r.backoff, r.expired = max(r.backoff-r.termsPerDoubling(), 0), r.expired && r.wish > r.term
	r.restartTimer()
	if r.Leader() != r.seat {
		r.headStart = r.now - r.peers[r.Leader()].heard
	}
}

func (r *Replica) noteNewTerm() {
	// The new leader may need this replica's votes, and the old one may have stretched its wait for the blocks that it lacks.
	r.fetcher.at = min(r.fetcher.at, r.now+fetchGrace)
	if terms := r.termsPerDoubling(); r.backoff < usualBackoff*terms || r.expired {
		r.backoff = min(r.backoff+1, greatestBackoff*terms)
	}
	r.headStart, r.expired, r.roll = 0, false, rollCall{}
	r.inheritance, r.inheritedHeight = 0, r.notarized.height
	for hash, n := r.notarized.hash, 0; n < inheritedBlocks; n++ {
		size, _ := r.log.Size(hash)
		r.inheritance = min(r.inheritance+time.Duration(size)*perInheritedByte, greatestTimeout/2)
		hash, _ = r.log.Parent(hash)
	}
	r.widenCore()
	r.greet = true // The old leader may have kept votes or certificates to itself.
	r.restartTimer()
}
