// Package certify makes and checks the certificates by which five of a ledger's seven validators vouch for a header.
//
// A validator set names its scheme. Under BLS the five shares are added into one signature, and under Ed25519 they are
// laid end to end. Either way a certificate shows which seats signed.
package certify

import (
	"crypto"
	"crypto/rand"
	"fmt"
	"io"

	blst "github.com/supranational/blst/bindings/go"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

const blsKeyLabel = "BLS12-381 PRIVATE KEY"

// Keys are the private half of a validator.
type Keys struct {
	// Node is an Ed25519 key.
	Node crypto.Signer
	// BLS is a *BLSKey, or an HSM that signs as one does.
	BLS crypto.Signer
}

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

// BLSKey is a BLS12-381 private key, with signatures in G1 and the public key in G2.
type BLSKey struct {
	secret *blst.SecretKey
}

// NewBLSKey derives a key from a secret seed.
func NewBLSKey(seed [32]byte) *BLSKey {
	return &BLSKey{secret: blst.KeyGen(seed[:])}
}

// GenerateBLSKey returns a new key.
func GenerateBLSKey() *BLSKey {
	var seed [32]byte
	rand.Read(seed[:])
	return NewBLSKey(seed)
}

// ReadBLSKey loads a key that Write saved.
func ReadBLSKey(path string) (*BLSKey, error) {
	encoded, err := identity.ReadSecret(path, blsKeyLabel)
	if err != nil {
		return nil, err
	}
	secret := new(blst.SecretKey).Deserialize(encoded)
	if secret == nil {
		return nil, fmt.Errorf("%s does not hold a valid BLS12-381 key", path)
	}
	return &BLSKey{secret: secret}, nil
}

// Write saves the key in a new file that only its owner can read.
func (k *BLSKey) Write(path string) error {
	return identity.WriteSecret(path, blsKeyLabel, k.secret.Serialize())
}

// Public returns the compressed public key, as a []byte.
func (k *BLSKey) Public() crypto.PublicKey {
	return k.compressed()
}

func (k *BLSKey) compressed() []byte {
	return new(blst.P2Affine).From(k.secret).Compress()
}

// Sign returns a compressed signature of the message.
func (k *BLSKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return new(blst.P1Affine).Sign(k.secret, message, signatureSuite).Compress(), nil
}

// Validator returns the public half of a validator with this key and the node key. The caller adds its addresses.
func (k *BLSKey) Validator(name string, node crypto.Signer) (*wire.Validator, error) {
	nodeKey, err := identity.PublicKey(node)
	if err != nil {
		return nil, err
	}
	validator := &wire.Validator{Name: name, NodeKey: nodeKey, BlsKey: k.compressed()}
	validator.BlsPossession = new(blst.P1Affine).Sign(k.secret, possessed(validator), possessionSuite).Compress()
	return validator, nil
}
