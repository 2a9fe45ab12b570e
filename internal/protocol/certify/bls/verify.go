package bls

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Claim says that the signers signed a message. With no signers, it is false.
type Claim struct {
	Signers   *Signers
	Message   Hashed
	Signature []byte
}

// Verify reports which claims are true. It starts no goroutine.
//
// Each claim is an equation, whose two sides have a ratio in a group of prime order. The ratios are raised to secret
// random weights and multiplied, which takes one final exponentiation however many there are. True claims always give
// one. If any is false, at most one of the 2⁶⁴ weights that it may have drawn gives one. The first needs no weight,
// since false claims can cancel only if there are two.
func Verify(claims []Claim) []bool {
	verdicts := make([]bool, len(claims))
	equations := make([]equation, 0, len(claims))
	for i, claim := range claims {
		signature, ok := parseSignature(claim.Signature)
		if !ok || claim.Signers == nil {
			continue
		}
		w := weight(1)
		if len(equations) > 0 {
			w = randomWeight()
		}
		hash := pair{sum([]term{w.times(claim.Message.point)}), claim.Signers}
		equations = append(equations, equation{hash: hash, signature: w.times(signature), holds: &verdicts[i]})
	}
	if len(equations) > 0 {
		settle(equations, ratio(equations))
	}
	return verdicts
}

// equation is a claim with both of its sides weighted.
type equation struct {
	hash      pair
	signature term
	holds     *bool
}

// settle finds the equations that hold, by halves. The second half's ratio is what the first leaves of the whole.
func settle(equations []equation, whole curve.GT) {
	switch {
	case whole.IsOne():
		for _, e := range equations {
			*e.holds = true
		}
	case len(equations) > 1:
		half := len(equations) / 2
		first := ratio(equations[:half])
		settle(equations[:half], first)
		settle(equations[half:], *whole.Mul(&whole, first.InverseUnitary(&first)))
	}
}

// ratio takes one pairing for all the signatures, and one for each distinct group of signers.
func ratio(equations []equation) curve.GT {
	pairs, signatures := make([]pair, 0, len(equations)+1), make([]term, len(equations))
	for i, e := range equations {
		signatures[i] = e.signature
		if n := slices.IndexFunc(pairs, func(p pair) bool { return p.signers == e.hash.signers }); n >= 0 {
			pairs[n].point.AddAssign(&e.hash.point)
		} else {
			pairs = append(pairs, e.hash)
		}
	}
	return product(append(pairs, pair{sum(signatures), base()}))
}

// weight is 32 digits of two bits, which stand for 0, 1, ω and ω² in base 2. Here ω is a cube root of one, by which
// the curve multiplies a point almost for nothing, so 64 random bits cost 32 doublings. The digits are the four
// residues modulo 2 in Z[ω], so no two weights are the same there. Nor are they modulo the group's order, which is far
// greater than the norm of their difference.
type weight uint64

func randomWeight() weight {
	var random [8]byte
	rand.Read(random[:])
	return weight(binary.LittleEndian.Uint64(random[:]))
}

// cubeRoot is (√-3 - 1)/2. Multiplying a point's x by it multiplies the point by ω.
var cubeRoot = func() (root fp.Element) {
	one := fp.One()
	root.Sqrt(root.SetInt64(-3)).Sub(&root, &one).Halve()
	return root
}()

// term is a point times a weight, not yet worked out.
type term struct {
	weight    weight
	multiples [3]curve.G1Affine // by 1, ω and ω²
}

func (w weight) times(point curve.G1Affine) term {
	t := term{weight: w}
	for i := range t.multiples {
		t.multiples[i] = point
		point.X.Mul(&point.X, &cubeRoot)
	}
	return t
}

// sum shares its doublings among the terms.
func sum(terms []term) (total curve.G1Jac) {
	for shift := 62; shift >= 0; shift -= 2 {
		if !total.Z.IsZero() {
			total.DoubleAssign()
		}
		for i := range terms {
			if digit := terms[i].weight >> shift & 3; digit != 0 {
				total.AddMixed(&terms[i].multiples[digit-1])
			}
		}
	}
	return total
}
