package fate

import (
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// A statement is an answer that a quorum has signed, each from its own final state. It needs no block, so a stranger's question
// costs the ledger nothing, and a ledger can give one whatever format it is in. Its certificate is of a block in which the answer
// was already true, so whoever keeps that can stop a restore that would make it false.
//
// The question is not in the statement. Whoever checks one asks its own, and so cannot be shown the answer to another.

// Question returns what a ledger is asked about a tree before a settlement.
func Question(asked, root string, serial uint64, leaseEnd int64) *wire.FateRequest {
	clue, _ := request.FateTokens(asked, serial)
	return &wire.FateRequest{Root: root, Clue: clue, LeaseEnd: leaseEnd, Signed: true}
}

// Draft returns an answer as a statement that nobody has signed.
func Draft(ledger string, answer *wire.FateResponse) (*wire.FateStatement, error) {
	encoded, err := answer.MarshalVT()
	return &wire.FateStatement{Ledger: ledger, Answer: encoded}, err
}

// Answer returns what a statement says, and checks nothing but its encoding.
func Answer(statement *wire.FateStatement) (*wire.FateResponse, error) {
	answer := new(wire.FateResponse)
	return answer, untrusted.Unmarshal(statement.Answer, answer)
}

// Exchange is one question to a ledger of a consortium.
type Exchange struct {
	Consortium []byte
	Question   *wire.FateRequest
}

func (e Exchange) digest(statement *wire.FateStatement, height uint64) identity.Digest {
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(e.Question.LeaseEnd)), height)
	return identity.Hash("calltree/v1/fate", e.Consortium, []byte(statement.Ledger),
		[]byte(e.Question.Root), e.Question.Clue, numbers, statement.Answer)
}

// Sign adds the signature of a seat, whose state gave the answer at a height.
func (e Exchange) Sign(statement *wire.FateStatement, height uint64, seat int, nodeKey crypto.Signer) error {
	signature, err := identity.Sign(nodeKey, e.digest(statement, height))
	if err == nil {
		signed := &wire.FateSignature{Height: height, Seat: uint32(seat), Signature: signature.Signature}
		statement.Signatures = append(statement.Signatures, signed)
	}
	return err
}

// Verifier checks certificates and signatures.
type Verifier interface {
	certify.Checker
	Signatures([]identity.Claim) []bool
}

// Sound returns those of a statement's signatures that are of distinct seats of a set, and of heights up to a certified one.
func (e Exchange) Sound(
	v Verifier, statement *wire.FateStatement, set *wire.ValidatorSet, certified uint64,
) []*wire.FateSignature {
	candidates := slices.DeleteFunc(slices.Clone(statement.Signatures), func(s *wire.FateSignature) bool {
		return s.Seat >= uint32(set.Seats()) || s.Height > certified
	})
	claims := make([]identity.Claim, len(candidates))
	for i, s := range candidates {
		signature := &wire.Signature{PublicKey: set.Validators[s.Seat].NodeKey, Signature: s.Signature}
		claims[i] = identity.Claim{Digest: e.digest(statement, s.Height), Signature: signature}
	}
	var sound []*wire.FateSignature
	signed := map[uint32]bool{}
	for i, holds := range v.Signatures(claims) {
		if s := candidates[i]; holds && !signed[s.Seat] {
			sound, signed[s.Seat] = append(sound, s), true
		}
	}
	return sound
}

// Check refuses a statement unless a quorum has signed it, of a trusted set or of one that its handovers lead to.
func (e Exchange) Check(v Verifier, statement *wire.FateStatement, trusted *wire.ValidatorSet) error {
	set, err := certify.Follow(v, e.Consortium, trusted, statement.Handovers)
	if err != nil {
		return err
	}
	header, err := certify.Open(v, e.Consortium, set, statement.Certificate)
	switch {
	case err != nil:
		return err
	case len(statement.Signatures) > set.Seats():
		return errors.New("the statement has more signatures than its ledger has seats")
	case len(e.Sound(v, statement, set, header.Height)) < set.Quorum():
		return fmt.Errorf("the statement is not signed by %d validators of %s", set.Quorum(), set.Ledger)
	}
	return nil
}

// Attempt names one attempt of a call on its root.
type Attempt struct {
	ID        string
	Signers   []string
	StartedMs int64
}

// CommitIn returns the outcome in an encoded leaf which says that the attempt has committed, or nil. An earlier attempt of an id
// that committed was aborted.
func (a Attempt) CommitIn(leaf []byte) *wire.Outcome {
	for _, o := range CommitsIn(leaf) {
		if o.Id == a.ID && o.StartedMs == a.StartedMs && slices.Equal(o.Signers, a.Signers) {
			return o
		}
	}
	return nil
}

// CommitsIn returns the commits that an encoded leaf states, even in answer to a status. Their nonces are the root's proofs.
func CommitsIn(encoded []byte) []*wire.Outcome {
	var leaf wire.Leaf
	if untrusted.Unmarshal(encoded, &leaf) != nil {
		return nil
	}
	return slices.DeleteFunc(append(leaf.GetAnswer().GetOutcomes(), leaf.GetOutcome()), func(o *wire.Outcome) bool {
		return o.GetStatus() != wire.Status_STATUS_COMMITTED
	})
}
