package lanes

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// InOrder returns a key's lines in the order of the Miller loop, which has 63 doublings and 5 additions. It needs no lanes.
func InOrder(key curve.G2Affine) []curve.LineEvaluationAff {
	table, lines := curve.PrecomputeLines(key), make([]curve.LineEvaluationAff, 0, 68)
	for bit := len(table[0]) - 1; bit >= 0; bit-- {
		for row := range 1 + curve.LoopCounter[bit] {
			lines = append(lines, table[row][bit])
		}
	}
	return lines
}

// Lines is a key's half of the Miller loop. A vector holds two lines, each as the parts of R1 and then of R0.
type Lines []vector

// NewLines takes the lines in the order of the loop. There is an even number of them.
func NewLines(lines []curve.LineEvaluationAff) Lines {
	packed := make(Lines, len(lines)/2)
	for i := range packed {
		a, b := &lines[2*i], &lines[2*i+1]
		packed[i].load(a.R1.A0, a.R1.A1, a.R0.A0, a.R0.A1, b.R1.A0, b.R1.A1, b.R0.A0, b.R0.A1)
	}
	return packed
}

// Pair is one factor of a product of pairings.
type Pair struct {
	Point *curve.G1Jac
	Lines Lines
}

// evaluation is a pair's part in the loop. At the point (X, Y, Z), a line's value is Z³·R1 - XZ·R0·w² + Y·w³.
type evaluation struct{ scaled, y, scales vector }

// timesLine has the formulas for the first and the second line of a vector.
var timesLine = [2]*[2]formula{timesLineAt(0), timesLineAt(Count / 2)}

func timesLineAt(lane int) *[2]formula {
	const scaled, y = 0, 1
	return timesMonomials(func(int) []monomial {
		return []monomial{
			{power: 0, re: value{scaled, lane}, im: value{scaled, lane + 1}},
			{power: 2, re: value{scaled, lane + 2}, im: value{scaled, lane + 3}},
			{power: 3, re: value{y, 0}, real: true},
		}
	})
}

// Product returns the inverse of the product of the pairings.
func Product(pairs []Pair) curve.GT {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	return s.finalExponentiation(s.millerLoop(pairs))
}

func (s *scratch) millerLoop(pairs []Pair) curve.GT {
	evaluations := make([]evaluation, len(pairs))
	for i, pair := range pairs {
		p := pair.Point
		var cube, slope fp.Element
		cube.Square(&p.Z).Mul(&cube, &p.Z)
		slope.Mul(&p.X, &p.Z).Neg(&slope)
		evaluations[i].scales.load(cube, cube, slope, slope, cube, cube, slope, slope)
		evaluations[i].y.load(p.Y)
	}
	s.f.load(new(curve.GT).SetOne())
	step := 0
	for bit := len(curve.LoopCounter) - 2; bit >= 0; bit-- {
		s.square()
		for range 1 + curve.LoopCounter[bit] {
			for i, pair := range pairs {
				if !pair.Point.Z.IsZero() {
					s.mulByLine(&evaluations[i], pair.Lines, step)
				}
			}
			step++
		}
	}
	return s.f.store()
}

func (s *scratch) mulByLine(e *evaluation, lines Lines, step int) {
	if step%2 == 0 {
		e.scaled.mul(&lines[step/2], &e.scales)
	}
	s.apply(timesLine[step%2], &e.scaled)
}

// finalExponentiation raises to the same power as the library's does: (p⁶ - 1)(p² + 1), which leads into the cyclotomic
// subgroup, and then (x - 1)²(x + p)(x² + p² - 1) + 3, where x is the curve's seed. In that subgroup a conjugate is an inverse.
// The first step and the powers of p are left to the library.
func (s *scratch) finalExponentiation(f curve.GT) curve.GT {
	var g, other curve.GT
	g.Conjugate(&f).Mul(&g, other.Inverse(&f))
	g.Mul(&g, other.FrobeniusSquare(&g))

	s.f.load(&g)
	for range 2 {
		s.toSeed()
		s.mul(&s.base)
		s.f.scale(&s.conjugate)
	}
	f = s.f.store()
	s.toSeed()
	s.f.scale(&s.conjugate)
	s.mulBy(other.Frobenius(&f))
	f = s.f.store()
	s.toSeed()
	s.toSeed()
	s.mulBy(other.FrobeniusSquare(&f))
	s.mulBy(other.Conjugate(&f))
	s.mulBy(&g)
	s.mulBy(other.CyclotomicSquare(&g))
	return s.f.store()
}

func (s *scratch) mulBy(g *curve.GT) {
	s.base.load(g)
	s.mul(&s.base)
}

// toSeed raises f, which is in the cyclotomic subgroup, to the power -x, which is positive. It leaves what f was in base.
func (s *scratch) toSeed() {
	s.base = s.f
	s.f.scale(&s.three)
	for bit := len(curve.LoopCounter) - 2; bit >= 0; bit-- {
		s.squareTripled()
		if curve.LoopCounter[bit] != 0 {
			s.mul(&s.base)
		}
	}
	s.f.scale(&s.third)
}
