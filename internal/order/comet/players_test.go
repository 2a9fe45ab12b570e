package comet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

// The tests in this package play six peers by hand, against one real validator in this seat.
const ourSeat = 6

var (
	quiet = slog.New(slog.DiscardHandler)

	keys, validators = func() (keys []ed25519.PrivateKey, set *wire.ValidatorSet) {
		set = &wire.ValidatorSet{Ledger: "ledger"}
		for seat := range byte(seven.Seats) {
			seed := sha256.Sum256([]byte{seat})
			keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
			set.Validators = append(set.Validators, &wire.Validator{NodeKey: keys[seat].Public().(ed25519.PublicKey)})
		}
		return keys, set
	}()
)

func chainAt(height uint64) chain { return newChain(nil, validators, height, 0) }

func (c chain) prevotes(round int32, id types.BlockID, seats ...int) []byte {
	return c.sign(types.Vote{Type: prevote, Round: round, BlockID: id}, seats)
}

func (c chain) precommits(round int32, id types.BlockID, seats ...int) []byte {
	return c.sign(types.Vote{Type: precommit, Round: round, BlockID: id}, seats)
}

func (c chain) sign(vote types.Vote, seats []int) (data []byte) {
	for _, seat := range seats {
		vote.Height, vote.Timestamp, vote.ValidatorIndex = int64(c.height), noTime, int32(seat)
		vote.Signature = ed25519.Sign(keys[seat], types.VoteSignBytes(c.id, vote.ToProto()))
		data = appendVote(data, &vote)
	}
	return data
}

func (c chain) proposal(round, polkaRound int32, author uint32, payload string) *cometpb.Proposal {
	signed := types.Proposal{
		Height: int64(c.height), Round: round, POLRound: polkaRound, BlockID: c.idOf(author, payload), Timestamp: noTime,
	}
	return &cometpb.Proposal{
		Round: round, PolkaRound: polkaRound, Author: author, Payload: []byte(payload),
		Signature: ed25519.Sign(keys[c.proposer(round)], types.ProposalSignBytes(c.id, signed.ToProto())),
	}
}

func (c chain) idOf(author uint32, payload string) types.BlockID {
	return c.block(author, []byte(payload)).id()
}

func (c chain) decision(payload string) *cometpb.Decision {
	return &cometpb.Decision{Height: c.height, Payload: []byte(payload), Votes: c.precommits(0, c.idOf(0, payload), 0, 1, 2, 3, 4)}
}

func openTestLog(t testing.TB, dir string) *blockLog {
	t.Helper()
	log, err := openLog(dir, quiet)
	must(t, err)
	return log
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func next[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(time.Minute):
		t.Fatal("the validator is stuck")
		panic("unreachable")
	}
}
