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
	Message   []byte
	Signature []byte
}

// Verify reports which claims are true. It starts no goroutine.
//
// Each claim is an equation, whose two sides have a ratio in a group of prime order. The ratios are raised to secret
// random weights and multiplied, which takes one final exponentiation however many there are. True claims always give
// one. If any is false, at most one of the 2⁶⁴ weights that it may have drawn gives one. The first needs no weight,
// since false claims can cancel only if there are two.
func Verify(suite Suite, claims []Claim) []bool {
	texts, compressed := make([][]byte, len(claims)), make([][]byte, len(claims))
	for i, claim := range claims {
		texts[i], compressed[i] = claim.Message, claim.Signature
	}
	var hashed []Hashed
	signatures := decompress(compressed, func(squares []fp.Element) { hashed = hashAll(suite, texts, squares) })
	verdicts, equations := make([]bool, len(claims)), make([]equation, 0, len(claims))
	var points []curve.G1Affine
	var weights []uint64
	for i, inside := range inSubgroup(signatures) {
		if !inside || signatures[i].IsInfinity() || claims[i].Signers == nil {
			continue
		}
		e := equation{hash: pair{signers: claims[i].Signers}, holds: &verdicts[i]}
		e.hash.point.FromAffine(&hashed[i].point)
		e.signature.FromAffine(&signatures[i])
		equations = append(equations, e)
		if len(equations) > 1 {
			weight := randomWeight()
			points, weights = append(points, hashed[i].point, signatures[i]), append(weights, weight, weight)
		}
	}
	for i, weighted := 1, weigh(points, weights); len(weighted) > 0; i, weighted = i+1, weighted[2:] {
		equations[i].hash.point, equations[i].signature = weighted[0], weighted[1]
	}
	if len(equations) > 0 {
		settle(equations, ratio(equations))
	}
	return verdicts
}

// equation is a claim with both of its sides weighted.
type equation struct {
	hash      pair
	signature curve.G1Jac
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
	pairs, signatures := make([]pair, 0, len(equations)+1), pair{signers: base()}
	for _, e := range equations {
		signatures.point.AddAssign(&e.signature)
		if n := slices.IndexFunc(pairs, func(p pair) bool { return p.signers == e.hash.signers }); n >= 0 {
			pairs[n].point.AddAssign(&e.hash.point)
		} else {
			pairs = append(pairs, e.hash)
		}
	}
	return product(append(pairs, signatures))
}

func randomWeight() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.LittleEndian.Uint64(random[:])
}
