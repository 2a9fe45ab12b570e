package testbed

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"io"
	"sync"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest/seeded"
	"harbourline.example/calltree/wire"
)

// Key is a real public key that signs by joining itself to the digest. Anybody could forge that, but a signature by
// another key or for another digest still fails, and it costs a thousandth of a real one.
type Key ed25519.PublicKey

var keys sync.Map // name to Key

// KeyOf returns the key that a member's or a validator's name always gives.
func KeyOf(name string) Key {
	key, known := keys.Load(name)
	if !known {
		key, _ = keys.LoadOrStore(name, Key(seeded.Key(name).Public().(ed25519.PublicKey)))
	}
	return key.(Key)
}

// Public implements crypto.Signer.
func (k Key) Public() crypto.PublicKey { return ed25519.PublicKey(k) }

// Sign implements crypto.Signer.
func (k Key) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	return k.sign(digest), nil
}

func (k Key) sign(digest []byte) []byte {
	return append(append(make([]byte, 0, identity.SignatureBytes), k...), digest...)
}

// Certify returns the certificate that the seats in a bitmap make for an encoded header.
func Certify(set *wire.ValidatorSet, signers uint32, header []byte) *wire.Certificate {
	parts := append(make([][]byte, 0, 1+set.Seats()), header)
	for seat, validator := range set.Validators {
		if signers>>seat&1 == 1 {
			parts = append(parts, validator.NodeKey)
		}
	}
	signature := identity.Hash("testbed/certificate", parts...)
	return &wire.Certificate{Header: header, Signers: signers, Signature: signature[:]}
}

// Sum stands in for adding up the first quorum of some shares. A false share makes the certificate false.
func Sum(set *wire.ValidatorSet, header []byte, bySeat [][]byte) *wire.Certificate {
	digest, signers, sound := certify.HeaderDigest(header), uint32(0), true
	for seat, validator := range set.Validators {
		if bySeat[seat] != nil && !set.IsQuorum(signers) {
			signers, sound = signers|1<<seat, sound && bytes.Equal(bySeat[seat], Key(validator.NodeKey).sign(digest[:]))
		}
	}
	if !set.IsQuorum(signers) {
		return nil
	}
	sum := Certify(set, signers, header)
	if !sound {
		sum.Signature[0]++
	}
	return sum
}

// Verifier accepts what Key and Certify make.
type Verifier struct{}

// Certificates implements ledger.Verifier.
func (Verifier) Certificates(claims []certify.Claim) []bool {
	valid := make([]bool, len(claims))
	for i, claim := range claims {
		signers := claim.Certificate.GetSigners()
		valid[i] = claim.Set.IsQuorum(signers) &&
			bytes.Equal(claim.Certificate.Signature, Certify(claim.Set, signers, claim.Certificate.Header).Signature)
	}
	return valid
}

// Signatures implements ledger.Verifier.
func (Verifier) Signatures(claims []identity.Claim) []bool {
	valid := make([]bool, len(claims))
	for i, claim := range claims {
		valid[i] = bytes.Equal(claim.Signature.GetSignature(), Key(claim.Signature.GetPublicKey()).sign(claim.Digest[:]))
	}
	return valid
}

// Validator implements ledger.Verifier.
func (Verifier) Validator(*wire.Validator) error { return nil }
