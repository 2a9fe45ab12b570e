// Package placement says which of a ledger's seats are well placed to lead it, from the distances that they report.
//
// A seat's cost is an estimate that is right when nobody lies. It cannot decide alone. If exactly a quorum of the seats are near
// each other, one liar among them can make every seat but itself seem to need a distant one. So the cost says only whether a move
// is worthwhile. Whether it is true must be witnessed by more seats than may lie, each going by its own pings, which the seat
// that answers them can lengthen but not shorten.
package placement

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

const (
	// unreachable stands for a round trip that has not been measured.
	unreachable = time.Minute
	// peersDoubt allows for the distances to other ledgers being measured seldom, and by each seat at another moment.
	peersDoubt = 2 * order.FarTrip
)

// Survey is what one seat says that it has measured. Zero means that it does not know.
type Survey struct {
	// Trips has the round trip to each seat.
	Trips []time.Duration
	// Peers is the mean round trip to the other ledgers.
	Peers time.Duration
}

// Differs reports whether two surveys differ by more than pings do from one moment to the next.
func (s *Survey) Differs(other *Survey) bool {
	alike := func(a, b time.Duration) bool {
		return (a == 0) == (b == 0) && (a-b).Abs() <= max(order.FarTrip/4, min(a, b)/8)
	}
	return !alike(s.Peers, other.Peers) || !slices.EqualFunc(s.Trips, other.Trips, alike)
}

// Map is the surveys of a ledger's live seats.
type Map struct {
	set     *wire.ValidatorSet
	surveys []*Survey
	// reach has each seat's mean round trip to the nearest quorum. It is nil if no quorum has reported.
	reach []time.Duration
	down  int
}

// New takes a survey for each seat, or nil. Of those that have none, so many are down, and the rest have yet to report.
func New(set *wire.ValidatorSet, surveys []*Survey, down int) *Map {
	m := &Map{set: set, surveys: surveys, down: down}
	if m.count(func(int) bool { return true }) < set.Quorum() {
		return m
	}
	trips := make([]time.Duration, 0, len(surveys))
	for seat := range surveys {
		trips = trips[:0]
		for from, survey := range surveys {
			if survey != nil {
				trips = append(trips, m.trip(from, seat))
			}
		}
		m.reach = append(m.reach, order.MeanOfNearest(trips, set.Quorum()))
	}
	return m
}

// Reach returns the mean round trip that the nearest quorum reports to a seat, or 0 if that is not known.
func (m *Map) Reach(seat int) time.Duration {
	if m.reach == nil || m.reach[seat] >= unreachable/time.Duration(m.set.Quorum()) {
		return 0
	}
	return m.reach[seat]
}

// Better reports whether a seat is better placed than another. No chain of better seats leads back to where it began, unless
// some seats know their distance to the other ledgers and some do not.
func (m *Map) Better(seat, than int) bool {
	if m.reach == nil {
		return false
	}
	gain, margin := m.gain(seat, than)
	// A seat that is down is one of the faults that are allowed, so it leaves room for one liar fewer.
	toQuorum := m.reach[than]-m.reach[seat] >= order.FarTrip && m.nearer(seat, than, seat)+m.down >= m.set.Witnesses()
	return gain >= margin && (toQuorum || m.nearerToPeers(seat, than) >= m.set.Witnesses())
}

// AsGood reports whether a seat is about as well placed as another, or better. It asks for somewhat more than that the other is
// not Better, so that noise cannot move the lead back and forth.
func (m *Map) AsGood(seat, as int) bool {
	if m.reach == nil {
		return false
	}
	loss, margin := m.gain(as, seat)
	return loss < margin*3/4 && m.nearer(as, seat, -1) < m.set.Witnesses()
}

// gain returns how much less a seat costs than another, and how much it would take to be worth a change of leader.
func (m *Map) gain(seat, than int) (gain, margin time.Duration) {
	cost, other := m.reach[seat], m.reach[than]
	if m.peers(seat) != 0 && m.peers(than) != 0 {
		cost, other = cost+m.peers(seat), other+m.peers(than)
	}
	return other - cost, max(order.FarTrip, other/8)
}

// nearer counts the seats, but for one, that find a seat clearly nearer to themselves than another.
func (m *Map) nearer(seat, than, but int) int {
	return m.count(func(witness int) bool {
		return witness != but && clearlyLess(m.trip(witness, seat), m.trip(witness, than))
	})
}

// nearerToPeers counts the seats by way of which a seat is clearly nearer to the other ledgers than another says that it is.
func (m *Map) nearerToPeers(seat, than int) int {
	return m.count(func(witness int) bool {
		return m.peers(witness) != 0 && clearlyLess(m.trip(witness, seat)+m.peers(witness)+peersDoubt, m.peers(than))
	})
}

func clearlyLess(a, b time.Duration) bool { return b-a >= max(order.FarTrip, b/4) }

func (m *Map) count(holds func(seat int) bool) (seats int) {
	for seat, survey := range m.surveys {
		if survey != nil && holds(seat) {
			seats++
		}
	}
	return seats
}

func (m *Map) trip(from, to int) time.Duration {
	if from == to {
		return 0
	}
	return cmp.Or(m.surveys[from].Trips[to], unreachable)
}

func (m *Map) peers(seat int) time.Duration {
	if m.surveys[seat] == nil {
		return 0
	}
	return m.surveys[seat].Peers
}
