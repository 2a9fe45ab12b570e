package bls

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"harbourline.example/calltree/internal/protocol/certify/bls/lanes"
)

// These are the steps that every claim of a batch goes through. Lanes take as long for eight as the library takes for two.

func inLanes(count int) bool { return lanes.Available && count > 1 }

// raiseForRoots raises each element to the power (p - 3)/4, from which a square root follows.
func raiseForRoots(elements []fp.Element) {
	if inLanes(len(elements)) {
		lanes.RaiseForRoots(elements)
		return
	}
	for i := range elements {
		elements[i].ExpBySqrtPm3o4(elements[i])
	}
}

// inSubgroup checks each point by itself. One check cannot serve a whole batch: the curve has points of order 3, which a
// random weight would remove one time in three.
func inSubgroup(points []curve.G1Affine) []bool {
	if inLanes(len(points)) {
		return lanes.InSubgroup(points)
	}
	inside := make([]bool, len(points))
	for i := range points {
		inside[i] = points[i].IsInSubGroup()
	}
	return inside
}

// weigh multiplies each point by its weight, which is 32 digits of two bits that stand for 0, 1, ω and ω² in base 2. Here ω
// is a cube root of one, by which the curve multiplies a point almost for nothing, so 64 random bits cost 32 doublings. The
// digits are the four residues modulo 2 in Z[ω], so no two weights are the same there. Nor are they modulo the group's
// order, which is far greater than the norm of their difference.
func weigh(points []curve.G1Affine, weights []uint64) []curve.G1Jac {
	if inLanes(len(points)) {
		return lanes.Multiply(points, weights)
	}
	products := make([]curve.G1Jac, len(points))
	for i, point := range points {
		var multiples [3]curve.G1Affine
		for n := range multiples {
			multiples[n] = point
			point.X.Mul(&point.X, &lanes.CubeRoot)
		}
		for shift := 62; shift >= 0; shift -= 2 {
			products[i].DoubleAssign()
			if digit := weights[i] >> shift & 3; digit != 0 {
				products[i].AddMixed(&multiples[digit-1])
			}
		}
	}
	return products
}
