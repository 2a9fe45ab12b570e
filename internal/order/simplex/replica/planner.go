package replica

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/placement"
)

const (
	// reviewEvery is the least time between two looks at who should lead.
	reviewEvery = 100 * time.Millisecond
	// A leader gives way to a seat that has been the better one for lastingFor. If it has not after overstayedAfter, its
	// followers ask for another.
	lastingFor      = 300 * time.Millisecond
	overstayedAfter = 3 * time.Second
	// Ledgers change their leaders together, at a start or when a site is lost. A move that only spreads leaders lets those
	// changes and their backlogs end.
	optionalAfter = 5 * time.Second
	unsettledFor  = 30 * time.Second
	// placingFor bounds the wait for a new ledger's first leader to be well placed.
	placingFor = 4 * time.Second
)

// planner decides when the lead should move although the leader has not failed. It runs when the replica does, and sets an alarm
// only while it has something to finish, so an idle ledger stays silent.
type planner struct {
	order.Lead
	// aside is why the replica keeps from leading, or order.Unchanged.
	aside order.Cause
	// steadySince is since when the replica has voted and kept up, or 0.
	steadySince time.Duration
	reviewedAt  time.Duration
	// stale says that there has been news since then.
	stale bool
	move  move
}

// move is a wish that the lead should go to a seat. It is carried out if the seat speaks at or after a time, which is 0 for no
// move.
type move struct {
	heir  int
	cause order.Cause
	at    time.Duration
}

// StandAside is as in order.Planner.
func (r *Replica) StandAside(cause order.Cause) { r.planner.aside, r.planner.reviewedAt = cause, 0 }

// Lead says how the seat that Heir names came to lead.
func (r *Replica) Lead() order.Lead {
	lead := r.planner.Lead
	if r.Heir() != r.Leader() {
		lead.Cause = r.transfer.cause
	} else if r.term == preferredSeat {
		lead.Cause = order.FirstSeat
	}
	return lead
}

// plan returns when it should be called again, or 0.
func (r *Replica) plan() (next time.Duration) {
	p := &r.planner
	if r.seat == guest || !r.placed() {
		p.steadySince, p.Placing, r.placingUntil = 0, false, 0
		return 0
	}
	p.steadySince = cmp.Or(p.steadySince, r.now)
	if !r.maySign(r.slot()) || r.finalized.height >= r.delivered+voteWindow {
		p.steadySince = 0
	}
	if p.reviewedAt == 0 || r.now >= p.reviewedAt+reviewEvery {
		r.review()
	}
	r.pursue()
	if p.stale || p.Placing || p.move.at != 0 || p.steadySince != 0 && p.reviewedAt < p.steadySince+steadyFor {
		return cmp.Or(p.reviewedAt, r.now) + reviewEvery
	}
	return 0
}

func (r *Replica) review() {
	p := &r.planner
	p.reviewedAt, p.stale = r.now, false
	r.resurvey(p.aside == order.Unchanged && p.steadySince != 0 && r.now >= p.steadySince+steadyFor)
	chart := r.chart()
	seats := r.successors(chart)
	p.Reach, p.Heirless = chart.Reach(r.Leader()), len(seats) == 0 || !r.quorumIsUp()
	p.Placing = r.now < r.placingUntil && r.isPlacing(chart)
	if !p.Placing {
		r.placingUntil = 0
	}
	next := r.chooseMove(chart, seats)
	if next.at != 0 && p.move.at != 0 && next.heir == p.move.heir {
		next.at = min(next.at, p.move.at)
	}
	p.move = next
}

// isPlacing reports whether a new ledger still has its first leader, and may yet find a better placed one.
func (r *Replica) isPlacing(chart *placement.Map) bool {
	if r.term > 0 || r.config.Height > 0 || r.rejoin.height >= voteWindow {
		return false
	}
	unmeasured := false
	for seat := range r.keys {
		unmeasured = unmeasured || !r.fits(r.peers[seat].survey) || chart.Reach(seat) == 0
	}
	return chart.Reach(preferredSeat) == 0 || r.far() && unmeasured || r.ownVerdict().better != 0
}

func (r *Replica) chooseMove(chart *placement.Map, seats []int) move {
	if r.planner.Heirless || !r.inStep() || r.wish > r.term || r.transferring() {
		return move{}
	}
	leader, wait := r.Leader(), overstayedAfter
	crowds := make([]int, len(r.keys))
	if leader == r.seat {
		wait = lastingFor
		if r.config.Neighbours != nil && r.far() {
			crowds = r.config.Neighbours.Crowds(r.set)
		}
		crowds[preferredSeat] = -1 // Operators have spread the first seats over their hosts.
		slices.SortStableFunc(seats, func(a, b int) int { return crowds[a] - crowds[b] })
	}
	rested := slices.DeleteFunc(slices.Clone(seats), func(seat int) bool { return r.isResting(seat) || !r.isSteady(seat) })
	if leader == r.seat && r.planner.aside != order.Unchanged {
		return move{append(rested, seats...)[0], r.planner.aside, r.now}
	}
	strained := r.far() && (r.isUnsettled() || r.seatsUp() <= r.set.Quorum())
	for _, seat := range rested {
		switch {
		case r.barren > 0:
		case r.isOwedTheLead(chart, seat):
			return move{seat, order.BetterPlaced, r.now + wait}
		case crowds[seat] >= crowds[leader] || !chart.AsGood(seat, leader) || strained:
		case seat == preferredSeat && r.far():
			return move{seat, order.FirstSeat, r.now + optionalAfter}
		case seat == preferredSeat:
			return move{seat, order.FirstSeat, r.now}
		default:
			return move{seat, order.LessCrowded, r.now + optionalAfter}
		}
	}
	return move{}
}

// isOwedTheLead reports whether the leader must give way to a better placed seat. Liars can show each validator another map. So a
// follower demands that only if a quorum agrees, of whom f + 1 have told the leader the same, and the leader takes their word.
func (r *Replica) isOwedTheLead(chart *placement.Map, seat int) bool {
	if r.Leader() != r.seat {
		return r.backers(seat) >= r.set.Quorum()
	}
	return chart.Better(seat, r.seat) || r.backers(seat) >= r.set.Witnesses()
}

// unsettle follows a fault. Founders that start one after another are none, and leave no backlog.
func (r *Replica) unsettle() {
	if r.number > 0 || r.finalized.height >= voteWindow {
		r.unsettledUntil = r.now + unsettledFor
	}
}

func (r *Replica) isUnsettled() bool { return r.now < r.unsettledUntil }

// pursue carries a move out once its seat has shown that it is up. One that does not answer is soon absent, and the next review
// chooses another.
func (r *Replica) pursue() {
	m := r.planner.move
	if m.at == 0 || r.now < m.at {
		return
	}
	if heir := &r.peers[m.heir]; m.heir != r.seat && heir.heard < m.at {
		if heir.calledAt == 0 {
			heir.calledAt = r.now
			r.send(r.keys[m.heir], r.nudge(false))
		}
		return
	}
	r.planner.move = move{}
	if r.Leader() == r.seat {
		r.beginTransfer(m.heir, m.cause)
	} else {
		r.Complain()
	}
}
