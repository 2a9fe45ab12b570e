package comet

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/wire"
)

// noTime is the time of every block and vote. A ledger takes its time from its payloads.
var noTime = time.Unix(0, 0).UTC()

// chain is the one-block CometBFT chain that decides a height.
type chain struct {
	id     string
	height uint64
	set    *wire.ValidatorSet
	leader int // proposes in round 0; each later round passes to the next seat
}

func newChain(scope []byte, set *wire.ValidatorSet, height uint64, leader int) chain {
	id := identity.Hash("calltree/comet/chain", scope, []byte(set.Ledger), binary.BigEndian.AppendUint64(nil, set.Epoch))
	return chain{id: hex.EncodeToString(id[:types.MaxChainIDLen/2]), height: height, set: set, leader: leader % set.Seats()}
}

func (c chain) seat(key []byte) int { return c.set.Seat(key) }

func (c chain) hasSeat(seat uint32) bool { return seat < uint32(c.set.Seats()) }

func (c chain) key(seat int) ed25519.PubKey { return c.set.Validators[seat].NodeKey }

func (c chain) proposer(round int32) int { return (c.leader + int(round)) % c.set.Seats() }

// validators returns the set in seat order, as it stands in a round. CometBFT asks for more than two thirds of it, which is
// n - f for every n.
func (c chain) validators(round int32) *types.ValidatorSet {
	set := &types.ValidatorSet{}
	for seat := range c.set.Seats() {
		validator := types.NewValidator(c.key(seat), 1)
		// The highest priority proposes in the next round, and then drops to the lowest.
		validator.ProposerPriority = int64((c.proposer(round) - seat + c.set.Seats()) % c.set.Seats())
		set.Validators = append(set.Validators, validator)
	}
	set.Proposer = set.Validators[c.proposer(round)]
	set.TotalVotingPower() // It is cached on first use, which must not be concurrent.
	return set
}

func (c chain) genesis() state.State {
	validators := c.validators(0)
	return state.State{
		Version:         state.InitStateVersion,
		ChainID:         c.id,
		InitialHeight:   int64(c.height),
		LastBlockTime:   noTime,
		Validators:      validators,
		NextValidators:  validators,
		LastValidators:  types.NewValidatorSet(nil),
		ConsensusParams: *types.DefaultConsensusParams(),
	}
}

// block is the CometBFT block that stands for a payload. Every validator builds it for itself, so none is ever parsed.
type block struct {
	*types.Block
	parts *types.PartSet // always a single part
}

func (c chain) block(author uint32, payload []byte) block {
	built, err := c.genesis().MakeBlock(
		int64(c.height), []types.Tx{transaction(payload)}, &types.Commit{}, nil, c.key(int(author)).Address())
	if err != nil {
		panic(err) // Only the time of a later block can fail.
	}
	parts, err := built.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		panic(err)
	}
	return block{built, parts}
}

func transaction(payload []byte) types.Tx {
	digest := sha256.Sum256(payload)
	return digest[:]
}

func (b block) id() types.BlockID {
	return types.BlockID{Hash: b.Hash(), PartSetHeader: b.parts.Header()}
}

// proves reports whether a quorum precommitted a decision's block in one round.
func (c chain) proves(decision *cometpb.Decision) bool {
	votes := c.decodeVotes(decision.Votes)
	if len(votes) == 0 || len(votes) > c.set.Seats() || !c.hasSeat(decision.Author) || votes[0].Type != precommit {
		return false
	}
	majority, ok := c.tally(votes).TwoThirdsMajority()
	return ok && majority.Equals(c.block(decision.Author, decision.Payload).id())
}
