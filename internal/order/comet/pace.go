package comet

import (
	"time"

	"github.com/cometbft/cometbft/config"

	"harbourline.example/calltree/internal/order"
)

// slack is what busy machines and distance add to one step: a gap and a round trip. Every wait has a multiple of it, so that
// all of them stretch together.
func (r *replica) slack() time.Duration {
	if r.Pace == nil {
		return 0
	}
	return r.Pace.Gap() + order.QuorumTrip(r.Pace, r.chain.set, order.NodeKey(r.self))
}

// tuning gives one height its timeouts. A follower may begin a height two steps before its leader does.
func tuning(slack time.Duration) *config.ConsensusConfig {
	return &config.ConsensusConfig{
		TimeoutPropose:        proposeTimeout + 4*slack,
		TimeoutProposeDelta:   proposeIncrement + slack,
		TimeoutPrevote:        voteTimeout + slack,
		TimeoutPrevoteDelta:   voteIncrement,
		TimeoutPrecommit:      voteTimeout + slack,
		TimeoutPrecommitDelta: voteIncrement,
		TimeoutCommit:         365 * 24 * time.Hour, // The chain never begins its second block.
	}
}
