package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order/simplex/placement"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Terms go round only among the seats that are fit to lead: those that are up and willing, that have not just lost the lead, and
// than which no such seat is better placed. Steady ones come first (steady.go).
//
// Each validator works that out for itself. They nearly always agree, and where they do not, the election takes the wish of one
// of them.
//
// A wish for a term also counts for every term before it, so liars can stop the lead at a seat on the way. A validator that finds
// a new leader unfit wishes for the next at once, and the lead moves on a delay later.
//
// None of this is needed for progress. After f + 2 terms without a block, a validator takes the seats in turn.

const (
	// forgottenAfter out of the lead undoes one removal, as forgivenAfter in it does.
	forgottenAfter = time.Hour
	onTrialFor     = time.Minute
)

// rest keeps a seat that has lost the lead from having it again for a while, which doubles each time. A liar may have given
// it up only to forestall the others, so the reason does not matter. That also ends any flapping.
type rest struct {
	removals int
	until    time.Duration
}

func (s *rest) begin(now, ledSince time.Duration) {
	undone := int((now-ledSince)/forgivenAfter + max(ledSince-s.until, 0)/forgottenAfter)
	s.removals = min(max(s.removals-undone, 0)+1, mostRemovals)
	s.until = max(s.until, now+steadyFor<<s.removals)
}

// placed reports whether the ledger's format places leaders by distance.
func (r *Replica) placed() bool {
	return r.config.Format != nil && rule.PlacedLeaders.In(r.config.Format())
}

// Distrust says that a seat has proposed a forgery.
func (r *Replica) Distrust(seat int) {
	r.preference.distrusted = r.preference.distrusted || seat == preferredSeat
	if seat == r.Leader() || seat != r.Heir() { // An heir has proposed nothing yet.
		r.peers[seat].rest.until = math.MaxInt64
	}
}

// restNewcomers gives the other ledgers time to link to the validators that an epoch has brought.
func (r *Replica) restNewcomers(previous *wire.ValidatorSet) {
	for seat, key := range r.keys {
		if previous != nil && previous.Seat(key[:]) < 0 {
			r.peers[seat].rest.until = r.now + 2*steadyFor
		}
	}
}

// isResting also takes the word of f + 1 seats, since a replica that has started lately has no record of its own.
func (r *Replica) isResting(seat int) bool {
	witnesses := 0
	for witness, p := range r.seated() {
		if r.fits(p.survey) && p.survey.resting&(1<<seat) != 0 && !r.isAbsent(witness) {
			witnesses++
		}
	}
	return r.now < r.peers[seat].rest.until || witnesses >= r.set.Witnesses()
}

// isBarred reports whether a seat is among the f that have longest to rest. If more are resting, the fault was not theirs.
func (r *Replica) isBarred(seat int) bool {
	longer := 0
	for _, p := range r.seated() {
		if p.rest.until >= r.peers[seat].rest.until {
			longer++
		}
	}
	// The others may have seen its rest begin, and so end, a little sooner.
	return r.now+steadyFor/2 < r.peers[seat].rest.until && longer <= r.set.Faulty()
}

// successors returns the seats that are fit to follow the leader, in turn.
func (r *Replica) successors(chart *placement.Map) []int {
	last := r.lastTurn()
	var able []int
	for steps := 1; steps <= len(r.keys); steps++ {
		seat := (last + steps) % len(r.keys)
		if seat != r.Leader() && r.isWilling(seat) && !r.isAbsent(seat) && !r.isBarred(seat) {
			able = append(able, seat)
		}
	}
	able = slices.DeleteFunc(slices.Clone(able), func(seat int) bool { return isOutdone(chart, seat, able) })
	if slices.ContainsFunc(able, r.isSteady) {
		return slices.DeleteFunc(able, func(seat int) bool { return !r.isSteady(seat) })
	}
	return able
}

// lastTurn returns the seat after which the turns go on. If the first seat goes again soon after it was given the lead back, that
// is where they had got to. Two liars could otherwise pass the lead back and forth until their rests had grown longer than their
// terms. A newcomer has not seen that, and takes the word of f + 1 seats, which would bring it along anyway.
func (r *Replica) lastTurn() int {
	if own := r.formerSeat(); r.Leader() != preferredSeat || own != preferredSeat {
		return cmp.Or(own, r.Leader())
	}
	var witnesses [limits.MostSeats]int
	for witness, p := range r.seated() {
		if r.fits(p.survey) && p.survey.former != preferredSeat && p.survey.former < len(r.keys) && !r.isAbsent(witness) {
			witnesses[p.survey.former]++
		}
	}
	return max(slices.IndexFunc(witnesses[:], func(seats int) bool { return seats >= r.set.Witnesses() }), preferredSeat)
}

// formerSeat returns the seat from which this replica has lately seen the lead go back to the first, or else the first.
func (r *Replica) formerSeat() int {
	if r.Leader() == preferredSeat && r.now < r.ledSince+onTrialFor {
		return r.seatOfTerm(r.former)
	}
	return preferredSeat
}

// isWilling does not go by the survey alone. A seat that is back with a folder from before the switch sends no new one.
func (r *Replica) isWilling(seat int) bool {
	p := &r.peers[seat]
	return p.survey != nil && p.survey.willing && !p.abstaining
}

func isOutdone(chart *placement.Map, seat int, by []int) bool {
	return slices.ContainsFunc(by, func(other int) bool { return chart.Better(other, seat) })
}

// choosy reports whether the replica passes over unfit seats.
func (r *Replica) choosy() bool { return r.barren < r.set.Faulty()+2 && r.placed() }

// isUnfit reports whether a term's seat is barred or badly placed. Whether it is up and willing may be old news.
// A replica leaves its own place to the others, since liars could join its wish, and it can hand over once it leads.
func (r *Replica) isUnfit(term uint64) bool {
	if !r.choosy() {
		return false
	}
	seat, chart := r.seatOfTerm(term), r.chart()
	return r.isBarred(seat) || seat != r.seat && isOutdone(chart, seat, r.successors(chart))
}

// nextTerm returns the term to wish for, if the leader must go.
func (r *Replica) nextTerm() uint64 {
	if r.transfer.to > r.term {
		return r.transfer.to
	}
	if r.choosy() {
		if seats := r.successors(r.chart()); len(seats) > 0 {
			return r.termOf(seats[0])
		}
	}
	return r.term + uint64(r.stepsToLiveSeat())
}

// isOnTheWay reports whether the lead should not stop at a term.
func (r *Replica) isOnTheWay(term uint64) bool {
	return term < r.transfer.to || term != r.transfer.to && r.isUnfit(term)
}

// termOf returns the next term of a seat other than the leader's.
func (r *Replica) termOf(seat int) uint64 {
	return r.term + uint64((seat-r.Leader()+len(r.keys))%len(r.keys))
}

func (r *Replica) seatOfTerm(term uint64) int { return int(term % uint64(len(r.keys))) }
