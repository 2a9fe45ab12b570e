package replica

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Pings say how far away each seat is, but not whether it votes. When a near site falls silent, a quorum needs a far one, and
// everything that is measured in round trips must grow with it. Distant validators send their votes to everyone, so each can see
// for itself whose are overdue, and leaves those seats out. No leader has a say in that.
//
// While a quorum of honest seats votes, liars cannot lengthen the trip. When fewer do, they can, up to greatestTrip.
const (
	greatestTrip = 300 * time.Millisecond
	// A vote is overdue this long, and two of its seat's round trips, after the replica's own.
	voteGrace = 100 * time.Millisecond
)

// turnout is how one seat keeps up with this replica's votes of one kind.
type turnout struct {
	// voted is the slot of its last vote that agreed. If that is before owed, it has been awaited since a time.
	voted, owed uint64
	since       time.Duration
}

// noteTurnout follows a vote. Only one that this replica has cast too can help it to a quorum.
func (r *Replica) noteTurnout(voter int, s statement) {
	if s.kind == skip || r.seat == guest || r.ballots.find(r.seat, s) == nil {
		return
	}
	for seat := range r.keys {
		t := &r.turnout[seat][s.kind]
		if voter == r.seat && t.voted >= t.owed {
			t.owed, t.since = s.slot, r.now
		}
		if (voter == r.seat || voter == seat) && r.ballots.find(seat, s) != nil {
			t.voted = max(t.voted, s.slot)
		}
	}
}

// roundTrip returns the time in which this replica can reach a quorum of the seats that vote.
func (r *Replica) roundTrip() time.Duration {
	trips := make([]time.Duration, 0, limits.MostSeats)
	for seat, key := range r.keys {
		if seat == r.seat {
			trips = append(trips, 0)
			continue
		}
		trip := r.config.Pace.RoundTrip(key)
		overdue := func(t turnout) bool { return t.voted < t.owed && r.now-t.since >= voteGrace+2*trip }
		if !slices.ContainsFunc(r.turnout[seat][:], overdue) {
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	if len(trips) == len(r.keys) {
		return trips[r.set.Quorum()-1]
	}
	trip := order.QuorumTrip(r.config.Pace, r.set, r.config.Self)
	if len(trips) >= r.set.Quorum() {
		trip = max(trip, min(trips[r.set.Quorum()-1], greatestTrip))
	}
	return trip
}
