package request

import (
	"crypto"
	"fmt"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Decree is a well-formed proposal with approvals from distinct keys. The ledger judges whether they are enough.
type Decree struct {
	*wire.Proposal
	// Digest is what the approvers signed. It names the decree in the Answer.
	Digest identity.Digest
	// Claims are the approvals, not yet verified.
	Claims []identity.Claim
	// Raw is the encoded Decree.
	Raw []byte
}

// ParseDecree reads an encoded Decree, and keeps the slice.
func ParseDecree(consortium, raw []byte) (*Decree, error) {
	var signed wire.Decree
	if err := OpenEnvelope("decree", raw, limits.DecreeBytes, &signed); err != nil {
		return nil, err
	}
	proposal, err := OpenProposal(consortium, signed.Proposal)
	if err != nil {
		return nil, err
	}
	if len(signed.Approvals) == 0 || len(signed.Approvals) > limits.MostSeats {
		return nil, fmt.Errorf("the decree has %d approvals, and needs those of a quorum, of %d at most",
			len(signed.Approvals), limits.MostSeats)
	}
	decree := &Decree{Proposal: proposal, Digest: ProposalDigest(signed.Proposal), Raw: raw}
	approved := map[string]bool{}
	for i, approval := range signed.Approvals {
		if !wellFormed(approval) {
			return nil, fmt.Errorf("approval %d is malformed", i+1)
		}
		if approved[string(approval.PublicKey)] {
			return nil, fmt.Errorf("key %.8x approves twice", approval.PublicKey)
		}
		approved[string(approval.PublicKey)] = true
		decree.Claims = append(decree.Claims, identity.Claim{Digest: decree.Digest, Signature: approval})
	}
	return decree, nil
}

// Approvals counts the seats of a set that claim to approve the decree.
func (d *Decree) Approvals(set *wire.ValidatorSet) (seats int) {
	for _, claim := range d.Claims {
		if set.Seat(claim.Signature.GetPublicKey()) >= 0 {
			seats++
		}
	}
	return seats
}

// Approved reports whether a quorum of a set claims to approve the decree.
func (d *Decree) Approved(set *wire.ValidatorSet) bool {
	return set != nil && d.Approvals(set) >= set.Quorum()
}

// FitsFormat reports whether a block of some format may have a decree with so many approvals.
func (d *Decree) FitsFormat(format uint32) bool {
	return rule.AnySize.In(format) || len(d.Claims) <= limits.FixedSeats
}

// OpenProposal reads and checks an encoded Proposal that may not be approved yet.
func OpenProposal(consortium, encoded []byte) (*wire.Proposal, error) {
	proposal := new(wire.Proposal)
	if err := Open("proposal", consortium, encoded, proposal); err != nil {
		return nil, err
	}
	if err := CheckName("ledger", proposal.Ledger); err != nil {
		return nil, err
	}
	if err := checkChanges(proposal); err != nil {
		return nil, err
	}
	return proposal, nil
}

// ProposalDigest is what a validator signs to approve an encoded Proposal.
func ProposalDigest(encoded []byte) identity.Digest {
	return identity.Hash("calltree/v1/proposal", encoded)
}

// SignDecree returns an encoded Decree, approved by the given node keys.
func SignDecree(proposal *wire.Proposal, keys ...crypto.Signer) ([]byte, error) {
	encoded, err := proposal.MarshalVT()
	if err != nil {
		return nil, err
	}
	approvals := make([]*wire.Signature, len(keys))
	for i, key := range keys {
		if approvals[i], err = identity.Sign(key, ProposalDigest(encoded)); err != nil {
			return nil, err
		}
	}
	return (&wire.Decree{Proposal: encoded, Approvals: approvals}).MarshalVT()
}
