package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbourline.example/calltree/wire"
)

const (
	// SignatureBytes is the size of a signature of either kind. For P-256 it is r and s, 32 big-endian bytes each.
	SignatureBytes = 64
	// LongestKeyBytes is the size of the longer kind of public key.
	LongestKeyBytes = p256KeyBytes

	p256KeyBytes = 33
	scalarBytes  = SignatureBytes / 2
)

// PublicKey returns a signer's key as it appears on the wire: 32 bytes for Ed25519, or a compressed P-256 point of 33.
func PublicKey(signer crypto.Signer) ([]byte, error) {
	switch key := signer.Public().(type) {
	case ed25519.PublicKey:
		return key, nil
	case *ecdsa.PublicKey:
		if key.Curve != elliptic.P256() {
			return nil, fmt.Errorf("the key is on curve %s, and must be Ed25519 or P-256", key.Params().Name)
		}
		point, err := key.Bytes()
		if err != nil {
			return nil, err
		}
		return append([]byte{2 | point[len(point)-1]&1}, point[1:p256KeyBytes]...), nil
	default:
		return nil, fmt.Errorf("the key is a %T, and must be Ed25519 or P-256", key)
	}
}

// Sign signs a digest as a 32-byte message, with Ed25519 or with ECDSA and SHA-256.
func Sign(signer crypto.Signer, digest Digest) (*wire.Signature, error) {
	public, err := PublicKey(signer)
	if err != nil {
		return nil, err
	}
	var signature []byte
	if key, inMemory := signer.(ed25519.PrivateKey); inMemory {
		signature = voi.Sign(voi.PrivateKey(key), digest[:]) // the same bytes as the standard library's, in half the time
	} else if len(public) == p256KeyBytes {
		signature, err = signP256(signer, digest)
	} else {
		signature, err = signer.Sign(rand.Reader, digest[:], crypto.Hash(0))
	}
	if err != nil {
		return nil, fmt.Errorf("sign: %w", err)
	}
	return &wire.Signature{PublicKey: public, Signature: signature}, nil
}

func signP256(signer crypto.Signer, digest Digest) ([]byte, error) {
	hashed := sha256.Sum256(digest[:])
	der, err := signer.Sign(rand.Reader, hashed[:], crypto.SHA256)
	if err != nil {
		return nil, err
	}
	var pair struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(der, &pair); err != nil {
		return nil, err
	}
	if max(pair.R.BitLen(), pair.S.BitLen()) > 8*scalarBytes {
		return nil, errors.New("the signer returned a number too large for P-256")
	}
	signature := make([]byte, SignatureBytes)
	pair.R.FillBytes(signature[:scalarBytes])
	pair.S.FillBytes(signature[scalarBytes:])
	return signature, nil
}
