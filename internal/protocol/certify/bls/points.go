// Package bls checks BLS12-381 signatures, with signatures in G1 and keys in G2. It is pure Go, takes time that depends
// on its input, and never sees a secret key. journal/certificates.md has the costs.
package bls

import (
	"bytes"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
	lru "github.com/hashicorp/golang-lru/v2"
)

// Suite keeps the signatures that are made for one purpose from serving another.
type Suite string

// The proof-of-possession ciphersuite of the IETF's BLS signature draft.
const (
	Signing    Suite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	Possession Suite = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// Key is a point of G2 other than infinity.
type Key struct{ point curve.G2Affine }

// ParseKey returns nil unless the bytes are the one compressed encoding of a key.
func ParseKey(compressed []byte) *Key {
	key := new(Key)
	if len(compressed) != curve.SizeOfG2AffineCompressed {
		return nil
	}
	if _, err := key.point.SetBytes(compressed); err != nil || key.point.IsInfinity() {
		return nil
	}
	return key
}

// parseSignature is ParseKey for G1. The subgroup check cannot be shared by a batch: the curve has points of order 3,
// which a random weight would remove one time in three.
func parseSignature(compressed []byte) (point curve.G1Affine, ok bool) {
	point, ok = decompress(compressed)
	return point, ok && !point.IsInfinity() && point.IsInSubGroup()
}

func decompress(compressed []byte) (point curve.G1Affine, ok bool) {
	if len(compressed) != curve.SizeOfG1AffineCompressed {
		return point, false
	}
	err := curve.NewDecoder(bytes.NewReader(compressed), curve.NoSubgroupChecks()).Decode(&point)
	return point, err == nil
}

// Add returns the sum of compressed signatures, or nil if one is not on the curve. Whoever checks the sum checks its
// subgroup, so the parts are spared that.
func Add(signatures [][]byte) []byte {
	var sum curve.G1Jac
	for _, signature := range signatures {
		point, ok := decompress(signature)
		if !ok {
			return nil
		}
		sum.AddMixed(&point)
	}
	compressed := new(curve.G1Affine).FromJacobian(&sum).Bytes()
	return compressed[:]
}

// Hashed is a message's hash to the curve by RFC 9380, before the last step, which clears the cofactor.
type Hashed struct{ point curve.G1Affine }

type message struct {
	suite Suite
	text  string
}

// hashes lets a validator hash a header once, though it signs it and then checks its shares and its certificate.
var hashes, _ = lru.New[message, Hashed](256) // fails only for a size below 1

// Hash maps a message to the curve.
func Hash(suite Suite, text []byte) Hashed {
	m := message{suite, string(text)}
	hashed, known := hashes.Get(m)
	if !known {
		halves, _ := fp.Hash(text, []byte(suite), 2) // fails only for a suite of over 255 bytes
		for i := range halves {
			half := curve.MapToCurve1(&halves[i])
			hash_to_curve.G1Isogeny(&half.X, &half.Y)
			hashed.point.Add(&hashed.point, &half)
		}
		hashes.Add(m, hashed)
	}
	return hashed
}

// Point finishes the hash, and returns the uncompressed point of G1 that a signer multiplies by its secret.
func (h Hashed) Point() []byte {
	uncompressed := new(curve.G1Affine).ClearCofactor(&h.point).RawBytes()
	return uncompressed[:]
}
