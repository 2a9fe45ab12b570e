package certify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut is a handover that operators have made, for a ledger that lost blocks or its quorum. A majority of the epoch signs it,
// which is fewer than could outvote the liars. So it proves only that those operators asked, and whoever follows it decides to.

// CutError refuses a cut that has not been accepted. Its signatures have not been checked.
type CutError struct{ Header *wire.Header }

func (e *CutError) Error() string {
	return fmt.Sprintf("epoch %d of %s is said to end with a cut at block %d, which has not been accepted",
		e.Header.Epoch, e.Header.Ledger, e.Header.Height)
}

// CutChecker is the part of a Verifier that following a cut needs.
type CutChecker interface {
	Checker
	Signatures([]identity.Claim) []bool
}

// CutDigest is what operators sign. It is not HeaderDigest, so no number of signatures makes a cut an ordinary handover.
func CutDigest(header []byte) identity.Digest { return identity.Hash("calltree/v1/cut", header) }

// Majority is how many of a set's node keys must sign a cut.
func Majority(set *wire.ValidatorSet) int { return set.Seats()/2 + 1 }

// FollowCuts is Follow for one who accepts the cuts among the handovers.
func FollowCuts(
	c CutChecker, consortium []byte, set *wire.ValidatorSet, handovers []*wire.Certificate,
) (*wire.ValidatorSet, error) {
	for i, handover := range handovers {
		next, err := Follow(c, consortium, set, handovers[i:i+1])
		if cut := (*CutError)(nil); errors.As(err, &cut) {
			next, err = followCut(c, set, cut.Header, handover)
		}
		if err != nil {
			return set, err
		}
		set = next
	}
	return set, nil
}

func followCut(c CutChecker, set *wire.ValidatorSet, header *wire.Header, cut *wire.Certificate) (*wire.ValidatorSet, error) {
	if err := CheckCut(c, set, header); err != nil {
		return nil, err
	}
	signers, err := CutSigners(c, set, cut)
	if err == nil && len(signers) < Majority(set) {
		err = fmt.Errorf("the cut is signed by %d validators of %s in epoch %d, and needs %d",
			len(signers), set.Ledger, set.Epoch, Majority(set))
	}
	return header.Next, err
}

// CheckCut refuses a cut that could not end a set's epoch, whoever signed it.
func CheckCut(c Checker, set *wire.ValidatorSet, header *wire.Header) error {
	switch cut := header.Cut; {
	case header.Epoch != set.Epoch || header.Next.GetLedger() != set.Ledger || header.Next.GetEpoch() != set.Epoch+1:
		return fmt.Errorf("the cut does not lead from epoch %d of %s to the next", set.Epoch, set.Ledger)
	case cut.GetNumber() == 0 || cut.GetNumber() > limits.Cuts || cut.GetKeptEpoch() > header.Epoch || header.Height == 0:
		return errors.New("the cut is malformed")
	case len(cut.Uncertified) > 0 && !cut.Whole && !rule.FinalBlocksKept.In(header.Format()):
		return errors.New("the cut admits a loss, and yet keeps blocks that have no certificates")
	}
	if err := checkSet(limits.Format, c, header.Next, set); err != nil {
		return err
	}
	return checkNewcomers(header, set)
}

// CutSigners returns the seats that have signed a cut, however few, and fails if any signature is false.
func CutSigners(c CutChecker, set *wire.ValidatorSet, cut *wire.Certificate) ([]int, error) {
	seats := Seats(cut.Signers)
	if len(seats) == 0 {
		return nil, nil
	}
	size := len(cut.Signature) / len(seats)
	if size == 0 || size*len(seats) != len(cut.Signature) || seats[len(seats)-1] >= set.Seats() {
		return nil, errors.New("the cut's signatures are malformed")
	}
	claims := make([]identity.Claim, len(seats))
	for i, seat := range seats {
		signature := &wire.Signature{PublicKey: set.Validators[seat].NodeKey, Signature: cut.Signature[i*size:][:size]}
		claims[i] = identity.Claim{Digest: CutDigest(cut.Header), Signature: signature}
	}
	if forged := slices.Index(c.Signatures(claims), false); forged >= 0 {
		return nil, fmt.Errorf("the cut's signature by %s is false", set.Validators[seats[forged]].Name)
	}
	return seats, nil
}

// Covers reports whether a trusted cut stands in for the certificate of an encoded header.
func Covers(cut *wire.Header, header []byte) bool {
	digest := HeaderDigest(header)
	return slices.ContainsFunc(cut.GetCut().GetUncertified(), func(listed []byte) bool { return bytes.Equal(listed, digest[:]) })
}
