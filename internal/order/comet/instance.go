package comet

import (
	"crypto"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/internal/order/comet/cometpb"
)

// instance is one run of CometBFT's state machine on one chain. The state machine has its own goroutine, from which it
// calls the instance's functions. An instance may be stopped at any time, and another resumed from the vote record.
type instance struct {
	chain
	seat      int
	nodeKey   crypto.Signer
	abstains  bool
	slack     time.Duration
	log       *blockLog
	propose   func() []byte
	broadcast func(*cometpb.Message)
	deposed   func() bool // whether to prevote against the leader's block

	unlinked *sync.Map // the engine's

	machine  *consensus.State
	payloads sync.Map // by transaction; every block that the state machine knows has its payload here
	round    atomic.Int32
	newRound signal
	decided  chan *cometpb.Decision
	failed   chan error

	// Only the state machine's goroutine uses these.
	prepared, lastCast []byte
	timeouts           *config.ConsensusConfig
	// Only the caller's goroutine uses these.
	offeredRound int32
	offers       int
	hurried      bool // it took over from one that was waiting for a lost proposer
}

// start runs the state machine from the height's vote record, if there is one.
func (in *instance) start() error {
	in.newRound, in.decided, in.failed = newSignal(), make(chan *cometpb.Decision, 1), make(chan error, 1)
	in.offeredRound = -1
	pool, evidence, blocks := &mempool.NopMempool{}, state.EmptyEvidencePool{}, decisionSink{instance: in}
	executor := state.NewBlockExecutor(noStore{}, cmtlog.NewNopLogger(), application{instance: in}, pool, evidence, blocks)
	in.timeouts = tuning(in.slack, in.set.Faulty())
	in.tuneRound(0)
	in.machine = consensus.NewState(in.timeouts, in.genesis(), executor, blocks, pool, evidence)
	in.machine.StartTime = time.Now()
	in.machine.SetEventBus(closedBus())
	in.machine.SetPrivValidator(signer{in})
	observe(in)

	record, locked, err := in.log.record(in.height)
	if err != nil {
		return err
	}
	// A record ends with its author's vote. One restored from another validator's backup says nothing of this one's.
	votes := in.decodeVotes(record.GetVotes())
	if len(votes) > 0 && int(votes[len(votes)-1].ValidatorIndex) != in.seat {
		record, votes = nil, nil
	}
	if record != nil {
		in.resume(record, locked)
	}
	if err := in.machine.Start(); err != nil {
		return fmt.Errorf("starting CometBFT: %w", err)
	}
	in.addVotes("record", votes)
	return nil
}

// resume puts the state machine just after its last vote. It never goes back a step, so it signs nothing twice.
func (in *instance) resume(record *cometpb.Record, locked []byte) {
	m := in.machine
	m.Round, m.Step, m.Validators = record.Round, cstypes.RoundStepPrevote, in.validators(record.Round)
	if record.Precommitted {
		m.Step = cstypes.RoundStepPrecommit
	}
	m.Votes.SetRound(record.Round + 1)
	in.round.Store(record.Round)
	in.tuneRound(record.Round + 1)
	if record.LockedRound >= 0 {
		b := in.hold(record.LockedAuthor, locked)
		m.LockedRound, m.LockedBlock, m.LockedBlockParts = record.LockedRound, b.Block, b.parts
		m.ValidRound, m.ValidBlock, m.ValidBlockParts = record.LockedRound, b.Block, b.parts
	}
}

func (in *instance) stop() {
	_ = in.machine.Stop() // It fails only if it is stopped twice.
	in.machine.Wait()
}

func (in *instance) fail(err error) {
	select {
	case in.failed <- err:
	default:
	}
}

func (in *instance) hold(author uint32, payload []byte) block {
	b := in.block(author, payload)
	in.payloads.Store(string(b.Txs[0]), payload)
	return b
}

// contents is the inverse of hold.
func (in *instance) contents(b *types.Block) (author uint32, payload []byte) {
	seat, _ := in.machine.Validators.GetByAddress(b.ProposerAddress)
	held, _ := in.payloads.Load(string(b.Txs[0]))
	return uint32(seat), held.([]byte)
}

// wants reports whether a proposal is for the current round, and is the first such.
func (in *instance) wants(proposal *cometpb.Proposal) bool {
	return proposal.Round == in.round.Load() && proposal.Round > in.offeredRound
}

// offer passes on a proposal, whose signature the state machine checks. The calls that queue it return no errors.
func (in *instance) offer(proposal *cometpb.Proposal) {
	in.offeredRound = proposal.Round
	in.offers++
	b := in.hold(proposal.Author, proposal.Payload)
	_ = in.machine.SetProposalAndBlock(&types.Proposal{
		Height:    int64(in.height),
		Round:     proposal.Round,
		POLRound:  proposal.PolkaRound,
		BlockID:   b.id(),
		Timestamp: time.Unix(0, proposal.TimeNs),
		Signature: proposal.Signature,
	}, b.Block, b.parts, "proposer")
}

// addVotes passes on what a peer has signed or seen.
func (in *instance) addVotes(peer p2p.ID, votes []*types.Vote) {
	for _, step := range steps(votes) {
		from, first := peer, step[0]
		if len(step) >= in.set.Quorum() {
			// A peer may open only two future rounds, which must not stop it from proving that a quorum is in a third.
			if first.Round > in.round.Load()+1 && in.tally(step).HasTwoThirdsAny() {
				from = p2p.ID(fmt.Sprint("round ", first.Round))
			}
			// A liar's second vote is counted only towards a majority that a peer claims. A second claim is ignored.
			if round := in.machine.GetRoundState(); round.Height == first.Height {
				if majority, ok := in.claimedMajority(step); ok {
					_ = round.Votes.SetPeerMaj23(first.Round, first.Type, peer, majority)
				}
			}
		}
		for _, vote := range step {
			_, _ = in.machine.AddVote(vote, from)
		}
	}
}

// missedPrevotes reports whether the state machine has a quorum of prevotes and has not moved on. It counts them only
// when a new one arrives after its own, and its own is not new if a peer had kept it from before a disk was lost.
func (in *instance) missedPrevotes() bool {
	state := in.machine.GetRoundState()
	return state.Step == cstypes.RoundStepPrevote && state.Votes.Prevotes(state.Round).HasTwoThirdsAny()
}

// votes returns what a stalled peer needs to get as far as this instance.
func (in *instance) votes() []byte {
	round := in.machine.GetRoundState()
	if round.Height != int64(in.height) {
		return nil
	}
	return relevantVotes(round)
}

func relevantVotes(state *cstypes.RoundState) []byte {
	rounds := []int32{state.LockedRound, state.ValidRound, state.CommitRound, state.Round - 1, state.Round}
	slices.Sort(rounds)
	var data []byte
	for _, round := range slices.Compact(rounds) {
		data = appendSet(appendSet(data, state.Votes.Prevotes(round)), state.Votes.Precommits(round))
	}
	return data
}
