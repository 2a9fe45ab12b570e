package comet

import (
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"

	cmtcrypto "github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/internal/order/comet/cometpb"
)

var errAbstaining = errors.New("this validator may have voted at this height before it started")

// signer signs what the state machine says, and sends it. It runs on the state machine's goroutine, under its lock.
type signer struct{ *instance }

func (s signer) GetPubKey() (cmtcrypto.PubKey, error) { return s.key(s.seat), nil }

// SignProposal records nothing: a second proposal after a crash costs a round at worst.
func (s signer) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	if proposal.Signature, err = s.sign(types.ProposalSignBytes(chainID, proposal)); err != nil {
		return err
	}
	message := &cometpb.Proposal{
		Round:      proposal.Round,
		PolkaRound: proposal.PolRound,
		Signature:  proposal.Signature,
		Author:     uint32(s.seat),
		Payload:    s.prepared,
		TimeNs:     proposal.Timestamp.UnixNano(),
	}
	if valid := s.machine.ValidBlock; valid != nil {
		message.Author, message.Payload = s.contents(valid)
		message.PolkaVotes = appendSet(nil, s.machine.Votes.Prevotes(proposal.PolRound))
	}
	s.broadcast(&cometpb.Message{Body: &cometpb.Message_Proposal{Proposal: message}})
	return nil
}

// SignVote syncs the vote, and the lock that it implies, before anyone sees it.
func (s signer) SignVote(chainID string, vote *cmtproto.Vote) (err error) {
	if s.abstains {
		return errAbstaining
	}
	vote.Timestamp = noTime
	if vote.Signature, err = s.sign(types.VoteSignBytes(chainID, vote)); err != nil {
		return err
	}
	signed, err := types.VoteFromProto(vote)
	if err != nil {
		return err
	}
	cast := appendVote(nil, signed)
	if err := s.remember(vote, cast); err != nil {
		s.fail(err)
		return err
	}
	s.broadcast(&cometpb.Message{Body: &cometpb.Message_Votes{Votes: cast}})
	return nil
}

func (s signer) remember(vote *cmtproto.Vote, cast []byte) error {
	// The state machine may not have counted this validator's previous vote yet.
	votes := append(append(relevantVotes(&s.machine.RoundState), s.lastCast...), cast...)
	s.lastCast = cast
	record := &cometpb.Record{
		Round:        vote.Round,
		Precommitted: vote.Type == precommit,
		Votes:        votes,
		LockedRound:  s.machine.LockedRound,
	}
	if s.machine.LockedBlock == nil {
		return s.log.saveRecord(s.height, record)
	}
	var payload []byte
	record.LockedAuthor, payload = s.contents(s.machine.LockedBlock)
	return s.log.saveLock(s.height, record, payload)
}

func (s signer) sign(message []byte) ([]byte, error) {
	signature, err := s.nodeKey.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		s.fail(fmt.Errorf("signing with the node key: %w", err))
	}
	return signature, err
}
