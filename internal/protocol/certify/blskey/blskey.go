// Package blskey holds a validator's secret BLS key, and signs with it in constant time. It is the only package that
// needs cgo, so nothing that a client or a contract's test imports may import it.
package blskey

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"fmt"
	"io"

	blst "github.com/supranational/blst/bindings/go"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/bls"
	"harbourline.example/calltree/wire"
)

const label = "BLS12-381 PRIVATE KEY"

// Key is a BLS12-381 private key, with signatures in G1 and the public key in G2.
type Key struct {
	secret *blst.SecretKey
	// public is kept, since deriving it costs more than a signature.
	public []byte
}

func keyOf(secret *blst.SecretKey) *Key {
	return &Key{secret, new(blst.P2Affine).From(secret).Compress()}
}

// New derives a key from a secret seed.
func New(seed [32]byte) *Key {
	return keyOf(blst.KeyGen(seed[:]))
}

// Generate returns a new key.
func Generate() *Key {
	var seed [32]byte
	rand.Read(seed[:])
	return New(seed)
}

// Read loads a key that Write saved.
func Read(path string) (*Key, error) {
	encoded, err := identity.ReadSecret(path, label)
	if err != nil {
		return nil, err
	}
	secret := new(blst.SecretKey).Deserialize(encoded)
	if secret == nil {
		return nil, fmt.Errorf("%s does not hold a valid BLS12-381 key", path)
	}
	return keyOf(secret), nil
}

// Write saves the key in a new file that only its owner can read.
func (k *Key) Write(path string) error {
	return identity.WriteSecret(path, label, k.secret.Serialize())
}

// Public returns the compressed public key, as a []byte.
func (k *Key) Public() crypto.PublicKey {
	return bytes.Clone(k.public)
}

// Sign returns a compressed signature of the message.
func (k *Key) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return k.sign(bls.Signing, message), nil
}

// Validator returns the public half of a validator with this key and the node key. The caller adds its addresses.
func (k *Key) Validator(name string, node crypto.Signer) (*wire.Validator, error) {
	nodeKey, err := identity.PublicKey(node)
	if err != nil {
		return nil, err
	}
	validator := &wire.Validator{Name: name, NodeKey: nodeKey, BlsKey: bytes.Clone(k.public)}
	validator.BlsPossession = k.sign(bls.Possession, certify.Possessed(validator))
	return validator, nil
}

// sign takes the hash from the verifier's package, which will need it again. Only blst touches the secret.
func (k *Key) sign(suite bls.Suite, message []byte) []byte {
	var point blst.P1
	point.FromAffine(new(blst.P1Affine).Deserialize(bls.Hash(suite, message).Point()))
	return point.MultAssign(k.secret).Compress()
}
