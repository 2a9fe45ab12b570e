package replica

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Pings say how far away each seat is, but not whether it votes. When a near site falls silent, a quorum needs a far one, and
// everything that is measured in round trips must grow with it. Distant validators send each other their votes, so each can see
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

func (t turnout) overdue(now time.Duration) bool { return t.voted < t.owed && now-t.since >= voteGrace }

// noteTurnout follows a vote. Only one that this replica has cast too can help it to a quorum.
func (r *Replica) noteTurnout(voter int, s statement) {
	if s.kind == skip || r.seat == guest || r.ballots.find(r.seat, s) == nil {
		return
	}
	for seat := range r.keys {
		t := &r.turnout[seat][s.kind]
		if voter == r.seat && t.voted >= t.owed && r.exchangesVotes(seat) {
			t.owed, t.since = s.slot, r.now
		}
		if (voter == r.seat || voter == seat) && r.ballots.find(seat, s) != nil {
			t.voted = max(t.voted, s.slot)
		}
	}
}

// roundTrip returns the time in which this replica can reach a quorum of the seats that it can count on.
func (r *Replica) roundTrip() time.Duration { return r.trip }

// measureTrip goes by the seats that are steady, or if those are no quorum, by all that vote.
func (r *Replica) measureTrip() time.Duration {
	var room [3][limits.MostSeats]time.Duration
	all, voting, steady, lull := room[0][:0], room[1][:0], room[2][:0], r.lull()
	for seat := range r.keys {
		ping, t := r.peers[seat].ping, &r.turnout[seat]
		all = append(all, ping)
		if seat != r.seat && (t[notarize].overdue(r.now-2*ping) || t[finalize].overdue(r.now-2*ping-lull)) {
			continue
		}
		voting = append(voting, ping)
		if r.isSteady(seat) {
			steady = append(steady, ping)
		}
	}
	slices.Sort(all)
	quorum := r.set.Quorum()
	for _, trips := range [][]time.Duration{steady, voting} {
		if len(trips) >= quorum {
			slices.Sort(trips)
			return max(all[quorum-1], min(trips[quorum-1], greatestTrip))
		}
	}
	return all[quorum-1]
}

func (r *Replica) readPings() {
	for seat, key := range r.keys {
		if seat != r.seat {
			r.peers[seat].ping = r.config.Pace.RoundTrip(key)
		}
	}
}
