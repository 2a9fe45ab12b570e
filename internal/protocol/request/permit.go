package request

import (
	"crypto"
	"errors"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// Permit is a well-formed permit.
type Permit struct {
	*wire.Permit
	// Claim is the signer's signature, not yet verified.
	Claim identity.Claim
}

// ParsePermit reads a signed permit.
func ParsePermit(consortium []byte, signed *wire.SignedPermit) (*Permit, error) {
	if !wellFormed(signed.GetSignature()) {
		return nil, errors.New("the request needs a permit signed by a member")
	}
	permit := new(wire.Permit)
	if err := Open("permit", consortium, signed.Permit, permit); err != nil {
		return nil, err
	}
	if err := CheckName("signer", permit.Signer); err != nil {
		return nil, err
	}
	return &Permit{Permit: permit, Claim: identity.Claim{Digest: permitDigest(signed.Permit), Signature: signed.Signature}}, nil
}

func permitDigest(encoded []byte) identity.Digest {
	return identity.Hash("calltree/v1/permit", encoded)
}

// SignPermit signs a permit.
func SignPermit(permit *wire.Permit, key crypto.Signer) (*wire.SignedPermit, error) {
	encoded, err := proto.Marshal(permit)
	if err != nil {
		return nil, err
	}
	signature, err := identity.Sign(key, permitDigest(encoded))
	if err != nil {
		return nil, err
	}
	return &wire.SignedPermit{Permit: encoded, Signature: signature}, nil
}
