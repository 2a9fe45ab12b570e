package bls

import (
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

// Hashed is a message's hash to the curve by RFC 9380, before the last step, which clears the cofactor.
type Hashed struct{ point curve.G1Affine }

type message struct {
	suite Suite
	text  string
}

// hashes lets a validator hash a header once, though it signs it and then checks its shares and its certificate.
var hashes, _ = lru.New[message, Hashed](256) // fails only for a size below 1

// Hash maps a message to the curve.
func Hash(suite Suite, text []byte) Hashed { return hashAll(suite, [][]byte{text}, nil)[0] }

// hashAll maps several messages to the curve, in less time than one after another would take. It also raises some other
// elements for their roots, in lanes that would be idle.
func hashAll(suite Suite, texts [][]byte, others []fp.Element) []Hashed {
	all := make([]Hashed, len(texts))
	var unknown []int
	var halves []fp.Element
	for i, text := range texts {
		var known bool
		all[i], known = hashes.Get(message{suite, string(text)})
		if !known {
			two, _ := fp.Hash(text, []byte(suite), 2) // fails only for a suite of over 255 bytes
			unknown, halves = append(unknown, i), append(halves, two...)
		}
	}
	mapped := mapToIsogenous(halves, others)
	for n, i := range unknown {
		// The isogeny keeps sums, so it is applied once. The formula for a sum is the same on both curves, unless the
		// points are equal, and finding a message for which they are would break SHA-256.
		point := all[i].point.FromJacobian(mapped[2*n].AddAssign(&mapped[2*n+1]))
		hash_to_curve.G1Isogeny(&point.X, &point.Y)
		hashes.Add(message{suite, string(texts[i])}, all[i])
	}
	return all
}

// Point finishes the hash, and returns the uncompressed point of G1 that a signer multiplies by its secret.
func (h Hashed) Point() []byte {
	uncompressed := new(curve.G1Affine).ClearCofactor(&h.point).RawBytes()
	return uncompressed[:]
}

// rootOfMinusZ turns a square root of -g into one of Z·g.
var rootOfMinusZ = func() fp.Element {
	z := hash_to_curve.G1SSWUIsogenyZ()
	return *z.Sqrt(z.Neg(&z))
}()

// mapToIsogenous is the simplified SWU map to y² = g(x) = x³ + Ax + B. The library's is slower, since it divides, and
// raises to its fixed power bit by bit, for one element at a time.
func mapToIsogenous(elements, others []fp.Element) []curve.G1Jac {
	candidates, powers := make([]candidate, len(elements)), make([]fp.Element, len(elements))
	for i, u := range elements {
		c := firstCandidate(u)
		powers[i].Square(&c.cube).Mul(&powers[i], &c.cube).Mul(&powers[i], &c.g)
		candidates[i] = c
	}
	powers = append(powers, others...)
	raiseForRoots(powers)
	copy(others, powers[len(elements):])
	points := make([]curve.G1Jac, len(elements))
	for i, c := range candidates {
		points[i] = c.point(&powers[i])
	}
	return points
}

// candidate is x = n/d = B(t² + t + 1) / -A(t² + t), where t = Zu². The cube is d³, and g(x) = g/d³.
type candidate struct{ u, t, n, d, cube, g fp.Element }

func firstCandidate(u fp.Element) candidate {
	a, b := hash_to_curve.G1SSWUIsogenyCurveCoefficients()
	one := fp.One()
	var t, n, d, cube, g, term fp.Element
	hash_to_curve.G1MulByZ(&t, t.Square(&u))
	d.Square(&t).Add(&d, &t)
	n.Add(&d, &one).Mul(&n, &b)
	if d.Neg(&d).IsZero() {
		d = hash_to_curve.G1SSWUIsogenyZ()
	}
	d.Mul(&d, &a)
	cube.Square(&d)
	g.Square(&n).Add(&g, term.Mul(&a, &cube)).Mul(&g, &n)
	g.Add(&g, term.Mul(&b, cube.Mul(&cube, &d)))
	return candidate{u, t, n, d, cube, g}
}

// point is given (gd⁹)^((p-3)/4). That times gd³ is a square root of g(x), or of its negative.
func (c candidate) point(power *fp.Element) (point curve.G1Jac) {
	var y, square fp.Element
	y.Mul(power, &c.g).Mul(&y, &c.cube)
	if !square.Square(&y).Mul(&square, &c.cube).Equal(&c.g) {
		// The second candidate is tx, and g(tx) = t³·g(x).
		c.n.Mul(&c.n, &c.t)
		y.Mul(&y, &rootOfMinusZ).Mul(&y, &c.t).Mul(&y, &c.u)
	}
	if hash_to_curve.G1Sgn0(&y) != hash_to_curve.G1Sgn0(&c.u) {
		y.Neg(&y)
	}
	point.X.Mul(&c.n, &c.d)
	point.Y.Mul(&y, &c.cube)
	point.Z = c.d
	return point
}
