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
	var re, im [degree]fp.Element
	for k, c := range coefficients(e) {
		re[k], im[k] = c.A0, c.A1
	}
	z.re.load(re[:]...)
	z.im.load(im[:]...)
}

func (z *element) store() (e curve.GT) {
	var re, im [degree]fp.Element
	z.re.store(re[:])
	z.im.store(im[:])
	for k, c := range coefficients(&e) {
		c.A0, c.A1 = re[k], im[k]
	}
	return e
}

// scale multiplies each coefficient by a number of the base field.
func (z *element) scale(by *vector) {
	z.re.mul(&z.re, by)
	z.im.mul(&z.im, by)
}

// xi is added to a lane's number in a choice, to take that coefficient times ξ.
const xi = Count

// shifts multiply an element by each power of w, and everywhere copies each lane to all of them.
var shifts, everywhere = func() (shifts [degree]choice, everywhere [Count]choice) {
	for k := range degree {
		for lane := range degree {
			shifts[k][lane] = byte((lane - k + degree) % degree)
			if lane < k {
				shifts[k][lane] += xi
			}
		}
	}
	for k := range everywhere {
		for lane := range Count {
			everywhere[k][lane] = byte(k)
		}
	}
	return shifts, everywhere
}()

// accumulator is a value f that is multiplied again and again. Each new f is a sum of terms x·y, lane by lane, in which x
// is made of the coefficients of f and of ξf. So a whole multiplication takes only two reductions.
type accumulator struct {
	f, xiF             element
	xRe, xIm, yRe, yIm [degree]vector
}

// arrange sets the x of the first terms.
func (a *accumulator) arrange(terms []choice) {
	combine(&a.xiF.re, 1, &a.f.re, -1, &a.f.im)
	combine(&a.xiF.im, 1, &a.f.re, 1, &a.f.im)
	for t := range terms {
		pick(&a.xRe[t], &a.f.re, &a.xiF.re, &terms[t])
		pick(&a.xIm[t], &a.f.im, &a.xiF.im, &terms[t])
	}
}

// choose sets the y of a term to some coefficients of an element.
func (a *accumulator) choose(term int, e *element, from *choice) {
	pick(&a.yRe[term], &e.re, &e.re, from)
	pick(&a.yIm[term], &e.im, &e.im, from)
}

// sum sets f to the sum of some terms. Only the first of them have an imaginary part in y.
func (a *accumulator) sum(terms, imaginary int) {
	dot(&a.f.re, &a.xRe[0], &a.yRe[0], terms, &a.xIm[0], &a.yIm[0], imaginary, true)
	dot(&a.f.im, &a.xIm[0], &a.yRe[0], terms, &a.xRe[0], &a.yIm[0], imaginary, false)
}

// mul multiplies f by an element, which may be f itself.
func (a *accumulator) mul(by *element) {
	for k := range degree {
		a.choose(k, by, &everywhere[k])
	}
	a.arrange(shifts[:])
	a.sum(degree, degree)
}

// Granger and Scott's squaring in the cyclotomic subgroup makes each coefficient from two products, plus or minus twice
// itself. Their formula triples the products, which is left out here, so it takes three times an element to three times its
// square.
var (
	squareX = []choice{{0, xi + 2, 1, 0, 2, 1}, {xi + 3, xi + 2, xi + 4, 0, xi + 5, 1}, {0, 1, 2, 3, 4, 5}}
	squareY = []choice{{0, 5, 1, 3, 2, 4}, {3, 5, 4, 3, 5, 4}}
)

// squareTripled needs -2 in the even lanes of twos, and 2 in the odd ones.
func (a *accumulator) squareTripled(twos *vector) {
	for t := range squareY {
		a.choose(t, &a.f, &squareY[t])
	}
	pick(&a.yRe[2], twos, twos, &shifts[0])
	a.arrange(squareX)
	a.sum(len(squareX), len(squareY))
}
