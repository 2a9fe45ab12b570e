package replica

import (
	"time"

	"harbourline.example/calltree/internal/order/simplex/blocklog"
)

// Distant followers send each other their votes. If one of those comes before the proposal that it is for, the leader's link has
// been slower than two others in a row. That measures the link at every block, with no message of its own, whoever drops the
// packets. It needs no second clock, and a wait for a core holds both messages up alike. A liar cannot name a block before it
// has been sent it, so it can show only a delay that is real.

// overtakings has the latest proposals that came late, by height.
type overtakings [voteWindow + openBlocks]struct {
	hash blocklog.Hash
	by   time.Duration
}

// noteOvertaking takes a proposal as it arrives. A voter that is nearer than the leader may be first by half the difference.
func (r *Replica) noteOvertaking(proposer int, s statement) {
	kept := &r.overtakings[s.height%uint64(len(r.overtakings))]
	if proposer != r.Leader() || kept.hash == s.hash {
		return
	}
	kept.hash, kept.by = s.hash, 0
	for seat := range r.keys {
		if vote := r.ballots.find(seat, s); vote != nil && seat != proposer {
			kept.by = max(kept.by, r.now-vote.at-max(r.peers[proposer].ping-r.peers[seat].ping, 0)/2)
		}
	}
}

func (o *overtakings) overtakenBy(height uint64, hash blocklog.Hash) time.Duration {
	if kept := &o[height%uint64(len(o))]; kept.hash == hash {
		return kept.by
	}
	return 0
}
