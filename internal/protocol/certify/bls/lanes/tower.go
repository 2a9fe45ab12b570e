package lanes

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// degree is that of the pairing's field over the quadratic one. Its elements are polynomials in w, where w⁶ = ξ = 1 + i.
const degree = 6

// element has the coefficient of wᵏ in lane k. The last two lanes are not used.
type element struct{ re, im vector }

func coefficients(e *curve.GT) [degree]*curve.E2 {
	return [degree]*curve.E2{&e.C0.B0, &e.C1.B0, &e.C0.B1, &e.C1.B1, &e.C0.B2, &e.C1.B2}
}

func (z *element) load(e *curve.GT) {
	var reals, imaginaries [degree]fp.Element
	for k, c := range coefficients(e) {
		reals[k], imaginaries[k] = c.A0, c.A1
	}
	z.re.load(reals[:]...)
	z.im.load(imaginaries[:]...)
}

func (z *element) store() (e curve.GT) {
	var reals, imaginaries [degree]fp.Element
	z.re.store(reals[:])
	z.im.store(imaginaries[:])
	for k, c := range coefficients(&e) {
		c.A0, c.A1 = reals[k], imaginaries[k]
	}
	return e
}

// scale multiplies each coefficient by a number of the base field.
func (z *element) scale(by *vector) {
	z.re.mul(&z.re, by)
	z.im.mul(&z.im, by)
}

// accumulator is a value f that is multiplied again and again. Each part of each new f is one sum of products, so a whole
// multiplication takes only two reductions. The vectors up to twos lie in the order of the names below.
type accumulator struct {
	f, xiF, twiceF element
	// twos has -2 in the even lanes, and 2 in the odd ones.
	twos, spare vector
}

// These name the vectors of an accumulator. The first two also name those of an element.
const (
	re = iota
	im
	xiRe
	xiIm
	twiceRe
	twiceIm
	twos
)

// apply sets f by the formulas of its two parts. Each x is the accumulator's, and each y is from the vectors that begin at ys.
func (a *accumulator) apply(parts *[2]formula, ys *vector) {
	combine(&a.xiF.re, 1, &a.f.re, -1, &a.f.im)
	combine(&a.xiF.im, 1, &a.f.re, 1, &a.f.im)
	weave(&a.spare, &a.f.re, ys, parts[re].terms, parts[re].negative)
	weave(&a.f.im, &a.f.re, ys, parts[im].terms, parts[im].negative)
	a.f.re = a.spare
}

// monomial is a coefficient y times a power of w. It has no imaginary part if it is real.
type monomial struct {
	power  int
	re, im value
	real   bool
}

// timesMonomials returns the formulas for f times a sum of monomials, which may differ from one coefficient to the next.
func timesMonomials(monomials func(k int) []monomial) *[2]formula {
	products := func(part, k int) (crossed, straight []product) {
		for _, m := range monomials(k) {
			x, lane := re, k-m.power
			if lane < 0 {
				x, lane = xiRe, lane+degree
			}
			straight = append(straight, product{value{x + part, lane}, m.re})
			if !m.real {
				crossed = append(crossed, product{value{x + 1 - part, lane}, m.im})
			}
		}
		return crossed, straight
	}
	negative, _ := products(re, 0)
	return &[2]formula{
		newFormula(len(negative), func(k int) []product { c, s := products(re, k); return append(c, s...) }),
		newFormula(0, func(k int) []product { c, s := products(im, k); return append(c, s...) }),
	}
}

func coefficient(realPart, power int) monomial {
	return monomial{power: power, re: value{realPart, power}, im: value{realPart + 1, power}}
}

var multiplication = timesMonomials(func(int) (all []monomial) {
	for power := range degree {
		all = append(all, coefficient(re, power))
	}
	return all
})

// mul multiplies f by another element.
func (a *accumulator) mul(by *element) { a.apply(multiplication, &by.re) }

// A square has each product of two different coefficients twice, so one of the two is doubled and the other left out. An odd
// coefficient keeps one pair as it is, in order to have four terms like the even ones.
var squaring = timesMonomials(func(k int) (all []monomial) {
	for power := range degree {
		switch other := (k - power + degree) % degree; {
		case other == power || k%2 == 1 && min(other, power) == 0:
			all = append(all, coefficient(re, power))
		case other < power:
			all = append(all, coefficient(twiceRe, power))
		}
	}
	return all
})

func (a *accumulator) square() {
	combine(&a.twiceF.re, 1, &a.f.re, 1, &a.f.re)
	combine(&a.twiceF.im, 1, &a.f.im, 1, &a.f.im)
	a.apply(squaring, &a.f.re)
}

// Granger and Scott's squaring in the cyclotomic subgroup makes each coefficient from two others, a and b, plus or minus twice
// itself. An even one has a² + ξb², the first has 2a·ξb, and the other odd ones have 2ab. Their formula triples these, which is
// left out here, so it takes three times an element to three times its square. Each part takes three products, since the real
// part of a² is the product of the two parts of ξa.
var cyclotomicSquaring = func() *[2]formula {
	products := func(k int) [2][]product {
		i := [degree]int{0, 2, 1, 0, 2, 1}[k]
		a, b := func(v int) value { return value{v, i} }, func(v int) value { return value{v, i + degree/2} }
		ownRe, ownIm := product{value{re, k}, value{twos, k}}, product{value{im, k}, value{twos, k}}
		if k%2 == 0 {
			return [2][]product{
				{{b(im), b(xiIm)}, {a(xiIm), a(xiRe)}, {b(re), b(xiRe)}, ownRe},
				{{a(twiceIm), a(re)}, {b(re), b(xiIm)}, {b(im), b(xiRe)}, ownIm},
			}
		}
		bRe, bIm := b(re), b(im)
		if k == 1 {
			bRe, bIm = b(xiRe), b(xiIm)
		}
		return [2][]product{
			{{a(twiceIm), bIm}, {a(re), bRe}, {a(re), bRe}, ownRe},
			{{a(twiceIm), bRe}, {a(re), bIm}, {bIm, a(re)}, ownIm},
		}
	}
	return &[2]formula{
		newFormula(1, func(k int) []product { return products(k)[re] }),
		newFormula(0, func(k int) []product { return products(k)[im] }),
	}
}()

func (a *accumulator) squareTripled() {
	combine(&a.twiceF.im, 1, &a.f.im, 1, &a.f.im)
	a.apply(cyclotomicSquaring, &a.f.re)
}
