package replica

import (
	"cmp"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// This is how the lead returns to the first seat until a ledger has rule.PlacedLeaders. From then on, see planner.go.
//
// Operators choose who has the first seat, so that leaders are spread over their machines and have the best links. Without
// a way back, every restart and every bad moment would undo that choice for good.
//
// So the first seat bids for the lead whenever it has kept up with the ledger for a while. Each validator that agrees
// welcomes it to its next term, and a quorum must. f + 1 wishes would be enough to change the leader, but f of those could be
// lies.
//
// A wish for that term also counts for every term before it. If only some honest validators had it, the liars could join them
// at any time, and move the lead to any seat on the way. So either all wish for it or none does, as in Bracha's reliable
// broadcast (1987): a validator says so when it has heard a quorum of welcomes, or f + 1 others that say so, and wishes once
// a quorum has.
//
// A liar in the first seat can behave until it leads. Each removal therefore doubles the time until it is welcome
// again, and after a forgery it never is.
const (
	preferredSeat = 0
	// steadyFor is how long the preferred seat must have kept up, and the time between its bids. A removal is followed by
	// a wait of at least twice that.
	steadyFor = time.Second
	// mostRemovals makes the longest wait a little over an hour. Each forgivenAfter in the lead undoes one removal.
	mostRemovals  = 12
	forgivenAfter = 10 * time.Minute
)

// preference is what a replica holds against the validator in the preferred seat.
type preference struct {
	removals   int
	distrusted bool
	// movedAt is when that seat last gained or lost the lead, or changed hands.
	movedAt time.Duration
	// spokeAt is when this replica last welcomed it. In the preferred seat it is when it last did so or fell behind.
	spokeAt time.Duration
}

// notePreferred follows a change of term.
func (r *Replica) notePreferred(former int) {
	p := &r.preference
	// Many liars in a row take longer to pass than the first waits, and each return would begin with them again. So in a large set
	// the wait starts afresh with each leader.
	if former != preferredSeat && r.set.Faulty() > 2 {
		p.movedAt = r.now
	}
	if (former == preferredSeat) == (r.Leader() == preferredSeat) {
		return
	}
	if former == preferredSeat {
		p.removals = min(max(p.removals-int((r.now-p.movedAt)/forgivenAfter), 0)+1, mostRemovals)
	}
	p.movedAt = r.now
}

// bid is called at each finalization. The preferred seat's bid is its own welcome.
func (r *Replica) bid() {
	if r.seat != preferredSeat || r.placed() {
		return
	}
	if r.maySign(r.slot()) && r.keepsUp() && r.planner.aside == order.Unchanged {
		r.welcome(steadyFor)
	} else {
		r.preference.spokeAt = r.now
	}
}

func (r *Replica) preferredTerm() uint64 {
	seats := uint64(len(r.keys))
	return r.term - r.term%seats + seats + preferredSeat
}

func (r *Replica) receiveWelcome(seat int, m *Message) {
	if m.Welcome == 0 && m.Welcomed == 0 || r.placed() {
		return
	}
	p := &r.peers[seat]
	p.welcome, p.welcomed = cmp.Or(m.Welcome, p.welcome), cmp.Or(m.Welcomed, p.welcomed)
	if seat == preferredSeat && m.Welcome == r.preferredTerm() {
		r.welcome(steadyFor / 2)
	}
	r.countWelcomes()
}

// welcome tells everyone that the preferred seat may lead again, if it may, and if that was last said long enough ago.
func (r *Replica) welcome(every time.Duration) {
	p := &r.preference
	exiled := p.distrusted || r.now < p.movedAt+steadyFor<<max(p.removals, 1)
	if r.Leader() == preferredSeat || !r.inStep() || exiled || r.now < p.spokeAt+every {
		return
	}
	p.spokeAt, r.peers[r.seat].welcome = r.now, r.preferredTerm()
	r.broadcast(&simplexpb.Message{Welcome: r.preferredTerm(), Welcomed: r.peers[r.seat].welcomed})
}

func (r *Replica) countWelcomes() {
	if !r.inStep() {
		return
	}
	term, welcomes, welcomed := r.preferredTerm(), 0, 0
	for _, p := range r.seated() {
		if p.welcome == term {
			welcomes++
		}
		if p.welcomed == term {
			welcomed++
		}
	}
	if own := &r.peers[r.seat]; own.welcomed != term && (welcomes >= r.set.Quorum() || welcomed > r.set.Faulty()) {
		own.welcomed, welcomed = term, welcomed+1
		r.broadcast(&simplexpb.Message{Welcomed: term})
	}
	if welcomed >= r.set.Quorum() {
		r.wish = max(r.wish, term)
		r.elect()
	}
}
