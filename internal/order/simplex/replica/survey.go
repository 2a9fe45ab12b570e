package replica

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/placement"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// survey is what a seat tells the others so that they can place the leader. It is sent when it changes, and with every nudge and
// every answer to one, which makes up for lost messages.
type survey struct {
	placement.Survey
	// willing says that the seat has kept up for steadyFor, and does not stand aside.
	willing bool
	// resting has a bit for each seat that must rest, by its record.
	resting uint32
	// former is from formerSeat.
	former int
	verdict
}

// verdict has a bit for each seat that its sender finds better placed than the leader.
type verdict struct{ better, than uint32 }

func (r *Replica) ownVerdict() (v verdict) {
	chart := r.chart()
	for seat := range r.keys {
		if chart.Better(seat, r.Leader()) {
			v = verdict{v.better | 1<<seat, uint32(r.Leader())}
		}
	}
	return v
}

// fits reports whether there is a survey, and it is of this many seats. One from across a change of size names the wrong seats.
func (r *Replica) fits(s *survey) bool { return s != nil && len(s.Trips) == len(r.keys) }

// backers counts the seats that find a seat better placed than the leader.
func (r *Replica) backers(seat int) (seats int) {
	for backer, p := range r.seated() {
		if s := p.survey; r.fits(s) && s.better&(1<<seat) != 0 && s.than == uint32(r.Leader()) && !r.isAbsent(backer) {
			seats++
		}
	}
	return seats
}

// resurvey tells everyone if this replica's survey has changed.
func (r *Replica) resurvey(willing bool) {
	next := &survey{Survey: placement.Survey{Trips: make([]time.Duration, len(r.keys))}, willing: willing, verdict: r.ownVerdict()}
	next.former = r.formerSeat()
	for seat := range r.keys {
		if seat != r.seat {
			next.Trips[seat] = coarse(r.peers[seat].trip.follow(r.now, r.peers[seat].ping))
		}
		if r.now < r.peers[seat].rest.until {
			next.resting |= 1 << seat
		}
	}
	// Seats in one place are all as far from the other ledgers, so they spare them the pings.
	if slices.Max(next.Trips) >= order.FarTrip && r.config.Neighbours != nil {
		next.Peers = coarse(r.toPeers.follow(r.now, r.config.Neighbours.Distance()))
	}
	last := r.peers[r.seat].survey
	if last == nil || last.willing != willing || last.resting != next.resting || last.verdict != next.verdict ||
		last.former != next.former || next.Differs(&last.Survey) {
		r.peers[r.seat].survey, r.planner.stale = next, true
		r.broadcast(&simplexpb.Message{Survey: r.ownSurvey()})
	}
}

// coarse rounds a trip as it is sent. Those within one data centre show only how busy the machines are, so they are all alike.
func coarse(trip time.Duration) time.Duration {
	if 0 < trip && trip < order.FarTrip {
		return time.Millisecond
	}
	return min(trip.Round(time.Millisecond), math.MaxUint16*time.Millisecond)
}

// ownSurvey returns nil until the replica has made one, which it never does in an older format.
func (r *Replica) ownSurvey() *simplexpb.Survey {
	own := r.peers[r.seat].survey
	if own == nil {
		return nil
	}
	m := &simplexpb.Survey{PeersMs: uint32(own.Peers.Milliseconds()), Willing: own.willing, Resting: own.resting}
	m.Better, m.Than, m.Former = own.better, own.than, uint32(own.former)
	for _, trip := range own.Trips {
		m.TripsMs = binary.BigEndian.AppendUint16(m.TripsMs, uint16(trip.Milliseconds()))
	}
	return m
}

func (r *Replica) receiveSurvey(seat int, m *simplexpb.Survey) {
	if m == nil {
		return
	}
	heard := &survey{willing: m.Willing, resting: m.Resting, former: int(m.Former), verdict: verdict{m.Better, m.Than}}
	heard.Peers = time.Duration(m.PeersMs) * time.Millisecond
	for trip := range slices.Chunk(m.TripsMs, 2) {
		heard.Trips = append(heard.Trips, time.Duration(binary.BigEndian.Uint16(trip))*time.Millisecond)
	}
	if last := r.peers[seat].survey; last != nil && last.willing != heard.willing && (last.willing || r.isUnsettled()) {
		r.unsettle()
	}
	r.peers[seat].survey, r.planner.stale = heard, true
}

func (r *Replica) quorumIsUp() bool { return r.seatsUp() >= r.set.Quorum() }

func (r *Replica) seatsUp() (up int) {
	for seat := range r.keys {
		if !r.isAbsent(seat) {
			up++
		}
	}
	return up
}

// chart returns the surveys of the seats that are not absent. If those are no quorum, some must be only late, and all count.
func (r *Replica) chart() *placement.Map {
	surveys, all := make([]*placement.Survey, len(r.keys)), !r.quorumIsUp()
	down := 0
	for seat, p := range r.seated() {
		if !all && r.isAbsent(seat) {
			down++
		} else if r.fits(p.survey) {
			surveys[seat] = &p.survey.Survey
		}
	}
	return placement.New(r.set, surveys, down)
}
