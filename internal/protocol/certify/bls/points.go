// Package bls checks BLS12-381 signatures, with signatures in G1 and keys in G2. It is pure Go, takes time that depends
// on its input, and never sees a secret key. journal/certificates.md has the costs.
package bls

import (
	"bytes"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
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
