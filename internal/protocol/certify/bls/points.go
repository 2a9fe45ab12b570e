// Package bls checks BLS12-381 signatures, with signatures in G1 and keys in G2. It needs no cgo, takes time that
// depends on its input, and never sees a secret key. journal/certificates.md has the costs.
package bls

import (
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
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

// The first three bits of an encoded point say that it is compressed, that it is infinity, and that it has the larger y.
const (
	compressedFlag, largerFlag = 0x80, 0x20
	flags                      = 0xe0
)

// decompress returns the points of the curve that the bytes are the one encoding of. It refuses infinity, and returns that
// in the place of whatever it refuses. The function must do what raiseForRoots does.
func decompress(compressed [][]byte, raise func([]fp.Element)) []curve.G1Affine {
	points := make([]curve.G1Affine, len(compressed))
	squares, four := make([]fp.Element, len(compressed)), fp.NewElement(4)
	for i, encoded := range compressed {
		if len(encoded) != fp.Bytes || encoded[0]&flags&^largerFlag != compressedFlag {
			continue
		}
		digits, x := [fp.Bytes]byte(encoded), &points[i].X
		digits[0] &^= flags
		if x.SetBytesCanonical(digits[:]) == nil {
			squares[i].Square(x).Mul(&squares[i], x).Add(&squares[i], &four)
		}
	}
	powers := slices.Clone(squares)
	raise(powers)
	for i := range points {
		y := points[i].Y.Mul(&powers[i], &squares[i])
		if y.IsZero() || !powers[i].Square(y).Equal(&squares[i]) {
			points[i].SetInfinity()
		} else if y.LexicographicallyLargest() != (compressed[i][0]&largerFlag != 0) {
			y.Neg(y)
		}
	}
	return points
}

// Add returns the sum of compressed signatures, or nil if one is infinity or is not on the curve. Whoever checks the sum checks
// its subgroup, so the parts are spared that.
func Add(signatures [][]byte) []byte {
	var sum curve.G1Jac
	for _, point := range decompress(signatures, raiseForRoots) {
		if point.IsInfinity() {
			return nil
		}
		sum.AddMixed(&point)
	}
	compressed := new(curve.G1Affine).FromJacobian(&sum).Bytes()
	return compressed[:]
}
