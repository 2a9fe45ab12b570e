package comet

import (
	"encoding/binary"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	prevote   = cmtproto.PrevoteType
	precommit = cmtproto.PrecommitType
)

// ballot is a vote as it is sent and stored, without what its chain implies. A vote for no block has zero hashes.
type ballot struct {
	Seat        uint8
	Precommit   bool
	Round       int32
	Hash, Parts [32]byte
	Signature   [64]byte
}

var ballotBytes = binary.Size(ballot{})

func appendVote(data []byte, vote *types.Vote) []byte {
	b := ballot{Seat: uint8(vote.ValidatorIndex), Precommit: vote.Type == precommit, Round: vote.Round}
	copy(b.Hash[:], vote.BlockID.Hash)
	copy(b.Parts[:], vote.BlockID.PartSetHeader.Hash)
	copy(b.Signature[:], vote.Signature)
	data, _ = binary.Append(data, binary.BigEndian, &b) // It fails only for a type of no fixed size.
	return data
}

// appendSet goes seat by seat, because VoteSet.List takes no lock.
func appendSet(data []byte, set *types.VoteSet) []byte {
	for seat := range int32(set.Size()) {
		if vote := set.GetByIndex(seat); vote != nil {
			data = appendVote(data, vote)
		}
	}
	return data
}

// votesPerStall is how many are taken from each peer: both votes of every seat in nine rounds, and its own.
func (c chain) votesPerStall() int { return 2*9*c.set.Seats() + 2 }

// decodeVotes returns no votes if any is malformed or there are too many. It checks no signature.
func (c chain) decodeVotes(data []byte) []*types.Vote {
	if len(data) > c.votesPerStall()*ballotBytes {
		return nil
	}
	var votes []*types.Vote
	for chunk := range slices.Chunk(data, ballotBytes) {
		var b ballot
		if _, err := binary.Decode(chunk, binary.BigEndian, &b); err != nil || !c.hasSeat(uint32(b.Seat)) || b.Round < 0 {
			return nil
		}
		vote := &types.Vote{
			Type:             prevote,
			Height:           int64(c.height),
			Round:            b.Round,
			Timestamp:        noTime,
			ValidatorAddress: c.key(int(b.Seat)).Address(),
			ValidatorIndex:   int32(b.Seat),
			Signature:        b.Signature[:],
		}
		if b.Precommit {
			vote.Type = precommit
		}
		if b.Hash != [32]byte{} {
			vote.BlockID = types.BlockID{Hash: b.Hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: b.Parts[:]}}
		}
		votes = append(votes, vote)
	}
	return votes
}

// tally counts the well-signed votes that share the first one's round and type.
func (c chain) tally(votes []*types.Vote) *types.VoteSet {
	set := types.NewVoteSet(c.id, int64(c.height), votes[0].Round, votes[0].Type, c.validators(0))
	for _, vote := range votes {
		_, _ = set.AddVote(vote) // A bad vote is simply not counted.
	}
	return set
}

// steps splits votes into runs of one round and type.
func steps(votes []*types.Vote) [][]*types.Vote {
	var runs [][]*types.Vote
	for len(votes) > 0 {
		end := slices.IndexFunc(votes, func(v *types.Vote) bool { return v.Round != votes[0].Round || v.Type != votes[0].Type })
		if end < 0 {
			end = len(votes)
		}
		runs, votes = append(runs, votes[:end]), votes[end:]
	}
	return runs
}

// claimedMajority returns the block that a quorum of the votes name, whoever signed them.
func (c chain) claimedMajority(votes []*types.Vote) (types.BlockID, bool) {
	counts := map[string]int{}
	for _, vote := range votes {
		key := vote.BlockID.Key()
		counts[key]++
		if counts[key] == c.set.Quorum() {
			return vote.BlockID, true
		}
	}
	return types.BlockID{}, false
}
