// Package certify makes and checks the certificates by which five of a ledger's seven validators vouch for a header.
//
// A validator set names its scheme. Under BLS the five shares are added into one signature, and under Ed25519 they are
// laid end to end. Either way a certificate shows which seats signed.
package certify

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"errors"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// Keys are the private half of a validator.
type Keys struct {
	// Node is an Ed25519 key.
	Node crypto.Signer
	// BLS is a *blskey.Key, or an HSM that signs as one does.
	BLS crypto.Signer
}

// ErrKeyLost is wrapped by the error of a key that this process should no longer wait for.
var ErrKeyLost = errors.New("the key keeps failing to sign, although it has been opened again")

// HeaderDigest is what validators sign, under either scheme.
func HeaderDigest(header []byte) identity.Digest {
	return identity.Hash("calltree/v1/header", header)
}

// Sign returns this validator's share of an encoded header's certificate.
func (k Keys) Sign(scheme wire.Scheme, header []byte) ([]byte, error) {
	digest := HeaderDigest(header)
	if scheme == wire.Scheme_SCHEME_BLS {
		return k.BLS.Sign(rand.Reader, digest[:], crypto.Hash(0))
	}
	signature, err := identity.Sign(k.Node, digest)
	return signature.GetSignature(), err
}

// HasBLS reports whether these include the BLS key with which a validator is listed.
func (k Keys) HasBLS(validator *wire.Validator) bool {
	if k.BLS == nil {
		return false
	}
	key, _ := k.BLS.Public().([]byte)
	return bytes.Equal(key, validator.GetBlsKey())
}

// Possessed is what a proof of possession signs. It covers the node key, so that nobody can copy another's proof.
func Possessed(validator *wire.Validator) []byte {
	return slices.Concat(validator.BlsKey, validator.NodeKey)
}
