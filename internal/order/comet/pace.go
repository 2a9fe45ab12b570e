package comet

import (
	"time"

	"github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"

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
//
// Up to f proposers in a row may be dead, and each costs a round. So the waits of a large set grow more slowly: f rounds add what
// two do with seven seats.
func tuning(slack time.Duration, faulty int) *config.ConsensusConfig {
	slower := time.Duration(max(faulty, 2))
	return &config.ConsensusConfig{
		TimeoutPropose:        proposeTimeout + 4*slack,
		TimeoutProposeDelta:   (proposeIncrement + slack) * 2 / slower,
		TimeoutPrevote:        voteTimeout + slack,
		TimeoutPrevoteDelta:   voteIncrement * 2 / slower,
		TimeoutPrecommit:      voteTimeout + slack,
		TimeoutPrecommitDelta: voteIncrement * 2 / slower,
		TimeoutCommit:         365 * 24 * time.Hour, // The chain never begins its second block.
	}
}

// tuneRound spares a round the wait for its proposal, if the link to its proposer has broken. The state machine reads that
// timeout as it enters a round, so this is called before it starts, and then on its goroutine during the round before.
func (in *instance) tuneRound(round int32) {
	usual := tuning(in.slack, in.set.Faulty())
	in.timeouts.TimeoutPropose, in.timeouts.TimeoutProposeDelta = usual.TimeoutPropose, usual.TimeoutProposeDelta
	if in.lostProposer(round) {
		in.timeouts.TimeoutPropose, in.timeouts.TimeoutProposeDelta = 0, 0
	}
}

func (in *instance) lostProposer(round int32) bool {
	_, broken := in.unlinked.Load(order.NodeKey(in.key(in.proposer(round))))
	return broken
}

// stopWaitingForLost ends a wait for a proposal that began before the link to its proposer broke. The state machine's timer
// cannot be shortened, so another instance takes over its votes. That is done once, or a liar whose link comes and goes
// could keep restarting the timer.
func (r *replica) stopWaitingForLost() error {
	if r.instance == nil || r.instance.hurried {
		return nil
	}
	state := r.instance.machine.GetRoundState()
	if state.Height != int64(r.chain.height) || state.Step > cstypes.RoundStepPropose || !r.instance.lostProposer(state.Round) {
		return nil
	}
	votes := r.chain.decodeVotes(relevantVotes(state))
	if err := r.reopenInstance(); err != nil || r.instance == nil {
		return err
	}
	r.instance.hurried = true
	r.instance.addVotes("record", votes)
	return nil
}
