package replica

import (
	"math/bits"
	"time"
)

// A seat that comes and goes must cost no more than one that stays away. So a seat that has lapsed, by being absent or overdue
// with a vote, is on probation until it has been on time for a while, and that doubles with each relapse. Its votes count
// meanwhile, but it is not given the lead, and the round trip does not count on it. The same rule covers a site that flaps, a
// machine that freezes and a link that loses packets.
//
// Each validator goes by what it has seen itself. A liar can put only itself on probation, which is no worse than its silence.
const (
	leastProbation   = 2 * steadyFor
	longestProbation = 32 * steadyFor
)

// probation is a replica's record of one seat's lapses. The last one lasts so long, and ends at until.
type probation struct {
	lapsed       bool
	lasts, until time.Duration
}

// begin ends a lapse. One that comes long after the last probation is a first again.
func (p *probation) begin(now time.Duration) {
	if now >= p.until+longestProbation {
		p.lasts = 0
	}
	if now >= p.until-p.lasts+leastTimeout { // One lapse may show in several ways.
		p.lasts = min(max(2*p.lasts, leastProbation), longestProbation)
	}
	p.lapsed, p.until = false, now+p.lasts
}

func (r *Replica) isSteady(seat int) bool {
	p := &r.peers[seat].probation
	return !p.lapsed && r.now >= p.until
}

// noteLapses goes by votes to notarize, since a seat that is only last often hears that a block is final before it has voted for
// that. If too many are overdue, or this replica has not run for a while, the trouble is its own, and each seat has its time
// again.
func (r *Replica) noteLapses() {
	var overdue uint32
	crowding := 2 * r.config.Pace.Gap()
	for seat := range r.keys {
		if seat != r.seat && r.turnout[seat][notarize].overdue(r.now-2*r.peers[seat].ping-crowding) {
			overdue |= 1 << seat
		}
	}
	if bits.OnesCount32(overdue) > r.set.Faulty() || r.now-r.lookedAt >= voteGrace {
		r.troubledAt = r.now
	}
	r.lookedAt = r.now
	// Only a leader hears the votes of near validators.
	sure := r.now-r.troubledAt >= 2*voteGrace && r.placed() && (r.quiet() || r.Leader() == r.seat)
	for seat := range r.keys {
		switch p := &r.peers[seat]; {
		case p.abstaining: // One that has restarted knows that it is not ready.
			p.probation.lapsed = false
		case overdue&(1<<seat) != 0:
			p.probation.lapsed = p.probation.lapsed || sure && r.turnout[seat][notarize].voted > 0 && r.exchangesVotes(seat)
		case p.probation.lapsed:
			p.probation.begin(r.now)
		}
	}
}
