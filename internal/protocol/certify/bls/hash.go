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
func Hash(suite Suite, text []byte) Hashed {
	m := message{suite, string(text)}
	hashed, known := hashes.Get(m)
	if !known {
		halves, _ := fp.Hash(text, []byte(suite), 2) // fails only for a suite of over 255 bytes
		// The isogeny keeps sums, so it is applied once. The formula for a sum is the same on both curves, unless the
		// points are equal, and finding a message for which they are would break SHA-256.
		first, second := mapToIsogenous(&halves[0]), mapToIsogenous(&halves[1])
		hashed.point.FromJacobian(first.AddAssign(&second))
		hash_to_curve.G1Isogeny(&hashed.point.X, &hashed.point.Y)
		hashes.Add(m, hashed)
	}
	return hashed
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
// raises to its fixed power bit by bit.
func mapToIsogenous(u *fp.Element) (point curve.G1Jac) {
	a, b := hash_to_curve.G1SSWUIsogenyCurveCoefficients()
	one := fp.One()

	// With t = Zu², the first candidate is x = n/d = B(t² + t + 1) / -A(t² + t).
	var t, n, d fp.Element
	hash_to_curve.G1MulByZ(&t, t.Square(u))
	d.Square(&t).Add(&d, &t)
	n.Add(&d, &one).Mul(&n, &b)
	if d.Neg(&d).IsZero() {
		d = hash_to_curve.G1SSWUIsogenyZ()
	}
	d.Mul(&d, &a)

	// g(x) = g/d³, and y = gd³·(gd⁹)^((p-3)/4) is a square root of that or of its negative.
	var g, cube, y, other fp.Element
	cube.Square(&d)
	g.Square(&n).Add(&g, other.Mul(&a, &cube)).Mul(&g, &n)
	g.Add(&g, other.Mul(&b, cube.Mul(&cube, &d)))
	other.Mul(&g, &cube)
	y.Square(&cube).Mul(&y, &other)
	y.ExpBySqrtPm3o4(y).Mul(&y, &other)
	if !other.Square(&y).Mul(&other, &cube).Equal(&g) {
		// The second candidate is tx, and g(tx) = t³·g(x).
		n.Mul(&n, &t)
		y.Mul(&y, &rootOfMinusZ).Mul(&y, &t).Mul(&y, u)
	}
	if hash_to_curve.G1Sgn0(&y) != hash_to_curve.G1Sgn0(u) {
		y.Neg(&y)
	}
	point.X.Mul(&n, &d)
	point.Y.Mul(&y, &cube)
	point.Z = d
	return point
}
