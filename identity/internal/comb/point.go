package comb

import (
	"math/big"
	"slices"
	"sync"
)

// curveD is d in -x² + y² = 1 + dx²y².
var curveD = divide(big.NewInt(-121665), big.NewInt(121666))

func divide(a, b *big.Int) *big.Int {
	quotient := new(big.Int).ModInverse(b, modulus)
	return quotient.Mod(quotient.Mul(quotient, a), modulus)
}

// decompress returns the coordinates of a point that is known to be on the curve.
func decompress(encoded [32]byte) (x, y *big.Int) {
	odd := uint(encoded[31] >> 7)
	encoded[31] &= 0x7f
	slices.Reverse(encoded[:])
	y = new(big.Int).SetBytes(encoded[:])
	square, one := new(big.Int).Mul(y, y), big.NewInt(1)
	below := new(big.Int).Mul(square, curveD)
	x = new(big.Int).ModSqrt(divide(square.Sub(square, one), below.Add(below, one)), modulus)
	if x.Bit(0) != odd {
		x.Sub(modulus, x)
	}
	return x, y
}

// points has a point in each lane, in extended coordinates: it is (X/Z, Y/Z), and T is XY/Z.
type points struct{ x, y, z, t vector }

// addends are points in the form in which they are added: Y + X, Y - X, 2Z and 2dT.
type addends struct{ plus, minus, z, t vector }

// adder has a sum in each lane. It is kept on the heap, where its vectors do not straddle cache lines as they would on a stack.
type adder struct {
	sum, saved             points
	next                   addends
	a, b, c, d, zero, twoD vector
}

var adders = sync.Pool{New: func() any {
	a := new(adder)
	a.twoD.fill(elementOf(new(big.Int).Lsh(curveD, 1)))
	return a
}}

// add adds the next points to the sums. The formula, from Hisil, Wong, Carter and Dawson, holds for any two points.
func (a *adder) add() {
	p, q := &a.sum, &a.next
	addAndSubtract(&a.b, &a.a, &p.y, &p.x)
	mul(&a.c, &p.t, &q.t)
	mul(&a.d, &p.z, &q.z)
	mul(&a.a, &a.a, &q.minus)
	mul(&a.b, &a.b, &q.plus)
	addAndSubtract(&a.d, &a.c, &a.d, &a.c)
	addAndSubtract(&a.b, &a.a, &a.b, &a.a)
	mul(&p.z, &a.c, &a.d)
	mul(&p.x, &a.a, &a.c)
	mul(&p.y, &a.d, &a.b)
	mul(&p.t, &a.a, &a.b)
}

// prepare makes some points the next to be added.
func (a *adder) prepare(p *points) {
	addAndSubtract(&a.next.plus, &a.next.minus, &p.y, &p.x)
	addAndSubtract(&a.next.z, &a.a, &p.z, &p.z)
	mul(&a.next.t, &p.t, &a.twoD)
}

func (a *adder) double(times int) {
	for range times {
		a.prepare(&a.sum)
		a.add()
	}
}
