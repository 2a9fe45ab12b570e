package bls

import (
	"math/big"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"harbourline.example/calltree/internal/protocol/certify/bls/lanes"
)

// Signers is a sum of keys, with its half of the Miller loop worked out. It takes at most 17 KiB, and never changes.
type Signers struct {
	// Only one of these is set.
	lines   []curve.LineEvaluationAff
	inLanes lanes.Lines
}

// Prepare returns nil if a key is nil, or if the keys add up to infinity.
func Prepare(keys ...*Key) *Signers {
	var sum curve.G2Jac
	for _, key := range keys {
		if key == nil {
			return nil
		}
		sum.AddMixed(&key.point)
	}
	point := new(curve.G2Affine).FromJacobian(&sum)
	if point.IsInfinity() {
		return nil
	}
	lines := lanes.InOrder(*point)
	if lanes.Available {
		return &Signers{inLanes: lanes.NewLines(lines)}
	}
	return &Signers{lines: lines}
}

// base is -G/h, where G generates G2, and h is the factor by which the hash clears the cofactor.
//
// The pairing is linear over the whole curve in its first argument, and not only over G1. So e(s, G) = e(h·Q, K) holds
// just when e(s, -G/h)·e(Q, K) = 1, and a verifier never has to multiply Q by h.
var base = sync.OnceValue(newBase)

func newBase() *Signers {
	h := new(big.Int).SetUint64(0xd201000000010001)
	var key Key
	key.point.ScalarMultiplicationBase(h.ModInverse(h, fr.Modulus())).Neg(&key.point)
	return Prepare(&key)
}

// pair is one factor of a product of pairings.
type pair struct {
	point   curve.G1Jac
	signers *Signers
}

// product runs one Miller loop and one final exponentiation for all the pairs, and returns the inverse of their product.
// The library's own loop over precomputed lines overwrites them, so each check would copy 24 KiB for each pair.
func product(pairs []pair) curve.GT {
	if lanes.Available {
		factors := make([]lanes.Pair, len(pairs))
		for i := range pairs {
			factors[i] = lanes.Pair{Point: &pairs[i].point, Lines: pairs[i].signers.inLanes}
		}
		return lanes.Product(factors)
	}

	// A line is scaled by 1/y and -x/y, which in Jacobian coordinates are Z³/Y and -XZ/Y. Infinity scales both to zero,
	// and the final exponentiation removes what is left of its lines.
	overY, slopes := make([]fp.Element, len(pairs)), make([]fp.Element, len(pairs))
	for i := range pairs {
		overY[i] = pairs[i].point.Y
	}
	overY = fp.BatchInvert(overY)
	for i := range pairs {
		p := &pairs[i].point
		overY[i].Mul(&overY[i], &p.Z)
		slopes[i].Mul(&overY[i], &p.X).Neg(&slopes[i])
		overY[i].Mul(&overY[i], &p.Z).Mul(&overY[i], &p.Z)
	}

	var (
		f    curve.GT
		line curve.LineEvaluationAff
		step int
	)
	f.SetOne()
	for bit := len(curve.LoopCounter) - 2; bit >= 0; bit-- {
		f.Square(&f)
		for range 1 + curve.LoopCounter[bit] {
			for i := range pairs {
				fixed := &pairs[i].signers.lines[step]
				f.MulBy01(line.R1.MulByElement(&fixed.R1, &overY[i]), line.R0.MulByElement(&fixed.R0, &slopes[i]))
			}
			step++
		}
	}
	return curve.FinalExponentiation(&f)
}
