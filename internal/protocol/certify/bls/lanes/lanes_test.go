package lanes

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

type source struct{ *rand.Rand }

func newSource(t *testing.T) source {
	if !Available {
		t.Skip("this processor has no lanes")
	}
	return source{rand.New(rand.NewPCG(1, 2))}
}

// below favours limbs that are empty or full, and the ends of the range, since those are where a carry would go wrong.
func (s source) below(bound *big.Int) *big.Int {
	n := new(big.Int)
	if s.IntN(8) == 0 {
		return n.Mod(big.NewInt(s.Int64N(5)-2), bound)
	}
	for range limbs {
		limb := []uint64{0, 1, limbMask, s.Uint64() & limbMask}[s.IntN(4)]
		n.Lsh(n, limbBits).Or(n, new(big.Int).SetUint64(limb))
	}
	return n.Mod(n.Rsh(n, uint(limbs*limbBits-bound.BitLen())), bound)
}

func moduli(count int64) *big.Int { return new(big.Int).Mul(fp.Modulus(), big.NewInt(count)) }

func (s source) vector(bound *big.Int) (v vector) {
	for lane := range Count {
		for i, limb := range limbsOf(s.below(bound)) {
			v[i][lane] = limb
		}
	}
	return v
}

func (s source) element() (e fp.Element) { return *e.SetBigInt(s.below(fp.Modulus())) }

func (s source) point() (p curve.G1Affine) {
	return *p.ScalarMultiplicationBase(s.below(fr.Modulus()))
}

// number fails unless each limb is within its 52 bits.
func number(t *testing.T, v *vector, lane int) *big.Int {
	n := new(big.Int)
	for i := limbs - 1; i >= 0; i-- {
		if v[i][lane] > limbMask {
			t.Fatalf("limb %d is %x", i, v[i][lane])
		}
		n.Lsh(n, limbBits).Or(n, new(big.Int).SetUint64(v[i][lane]))
	}
	return n
}

func TestDotIsRightAndInRangeForTheLargestFactors(t *testing.T) {
	s := newSource(t)
	for range 2000 {
		var factors [4][degree]vector
		for i := range 4 * degree {
			factors[i%4][i/4] = s.vector(moduli(256))
		}
		m, n, minus := s.IntN(degree+1), s.IntN(degree+1), s.IntN(2) == 0
		var z vector
		dot(&z, &factors[0][0], &factors[1][0], m, &factors[2][0], &factors[3][0], n, minus)
		for lane := range Count {
			sum := func(a, b []vector) *big.Int {
				total := new(big.Int)
				for i := range a {
					total.Add(total, new(big.Int).Mul(number(t, &a[i], lane), number(t, &b[i], lane)))
				}
				return total
			}
			want, got := sum(factors[2][:n], factors[3][:n]), number(t, &z, lane)
			if minus {
				want.Neg(want)
			}
			want.Add(want, sum(factors[0][:m], factors[1][:m])).Sub(want, new(big.Int).Lsh(got, limbs*limbBits))
			if want.Mod(want, fp.Modulus()).Sign() != 0 || got.Cmp(moduli(3)) >= 0 {
				t.Fatalf("%d and %d products gave %x", m, n, got)
			}
		}
	}
}

func TestWeaveIsDotOfWhatItPicks(t *testing.T) {
	s := newSource(t)
	for range 2000 {
		var xs, ys [4]vector
		for i := range xs {
			xs[i], ys[i] = s.vector(moduli(256)), s.vector(moduli(256))
		}
		choose := func(from *[4]vector, picked *vector) (f factor) {
			first, second := s.IntN(len(from)), s.IntN(len(from))
			f.offsets = [2]uint16{uint16(first * 8 * limbs * Count), uint16(second * 8 * limbs * Count)}
			for lane := range f.lanes {
				f.lanes[lane] = byte(s.IntN(2 * Count))
			}
			pick(picked, &from[first], &from[second], &f.lanes)
			return f
		}
		var a, b [2*degree + 1]vector
		terms := make([]term, 1+s.IntN(2*degree))
		for i := range terms {
			terms[i] = term{choose(&xs, &a[i]), choose(&ys, &b[i])}
		}
		var got, want vector
		negative := s.IntN(len(terms) + 1)
		weave(&got, &xs[0], &ys[0], terms, negative)
		if dot(&want, &a[negative], &b[negative], len(terms)-negative, &a[0], &b[0], negative, true); got != want {
			t.Fatalf("%d terms, of which %d are negative, gave %x, want %x", len(terms), negative, got, want)
		}
	}
}

func TestCombineIsExact(t *testing.T) {
	s := newSource(t)
	for range 2000 {
		x, y, a, b := s.vector(moduli(3)), s.vector(moduli(3)), s.IntN(tripleB+1), s.IntN(4*tripleB+1)-3*tripleB
		var z vector
		combine(&z, a, &x, b, &y)
		for lane := range Count {
			want := moduli(128)
			want.Add(want, new(big.Int).Mul(number(t, &x, lane), big.NewInt(int64(a))))
			want.Add(want, new(big.Int).Mul(number(t, &y, lane), big.NewInt(int64(b))))
			if got := number(t, &z, lane); got.Cmp(want) != 0 {
				t.Fatalf("got %x, want %x", got, want)
			}
		}
	}
}

func TestRootsAreTheLibrarys(t *testing.T) {
	s := newSource(t)
	for count := range 3 * Count {
		got, want := make([]fp.Element, count), make([]fp.Element, count)
		for i := range got {
			got[i] = s.element()
			want[i].ExpBySqrtPm3o4(got[i])
		}
		if RaiseForRoots(got); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

// times is right outside G1 too, which the library's multiplication is not.
func times(point curve.G1Affine, n *big.Int) (product curve.G1Affine) {
	for bit := n.BitLen() - 1; bit >= 0; bit-- {
		if product.Double(&product); n.Bit(bit) == 1 {
			product.Add(&product, &point)
		}
	}
	return product
}

func TestOnlyPointsOfG1AreInTheSubgroup(t *testing.T) {
	s := newSource(t)
	all := []curve.G1Affine{{}}
	for _, order := range []int64{3, 11, 10177, 859267, 52437899} {
		// The product of these primes is the order of the largest cyclic group outside G1.
		others := new(big.Int).SetUint64(0xd201000000010001 / uint64(order))
		for found := 0; found < 4; {
			outside := curve.GeneratePointNotInG1(fp.NewElement(s.Uint64()))
			if small := times(*new(curve.G1Affine).FromJacobian(&outside), others); !small.IsInfinity() {
				inside := s.point()
				all, found = append(all, small, inside, *new(curve.G1Affine).Add(&small, &inside)), found+1
			}
		}
	}
	for i, got := range InSubgroup(all) {
		if want := times(all[i], fr.Modulus()); got != want.IsInfinity() {
			t.Errorf("%v is said to be in G1: %v", all[i], got)
		}
	}
}

func TestMultiplesAreSumsOfTheirDigits(t *testing.T) {
	s := newSource(t)
	all, numbers := []curve.G1Affine{{}, s.point(), s.point(), {Y: fp.NewElement(2)}}, []uint64{7, 0, 1, 1<<64 - 1}
	for range 2 * Count {
		all, numbers = append(all, curve.MapToCurve1(new(s.element()))), append(numbers, s.Uint64()>>s.IntN(8))
		last := &all[len(all)-1]
		hash_to_curve.G1Isogeny(&last.X, &last.Y)
	}
	for i, got := range Multiply(all, numbers) {
		var want curve.G1Affine
		for shift := 62; shift >= 0; shift -= 2 {
			want.Double(&want)
			if digit, point := numbers[i]>>shift&3, all[i]; digit != 0 {
				for range digit - 1 {
					point.X.Mul(&point.X, &CubeRoot)
				}
				want.Add(&want, &point)
			}
		}
		if !new(curve.G1Affine).FromJacobian(&got).Equal(&want) {
			t.Errorf("%v times %x is not %v", all[i], numbers[i], got)
		}
	}
}

func TestProductsAreTheLibrarys(t *testing.T) {
	s := newSource(t)
	for round := range 40 {
		var pairs []Pair
		var firsts []curve.G1Affine
		var seconds []curve.G2Affine
		for range 1 + round%9 {
			first, second := s.point(), *new(curve.G2Affine).ScalarMultiplicationBase(big.NewInt(s.Int64()))
			point := new(curve.G1Jac).FromAffine(&first).DoubleAssign()
			pairs = append(pairs, Pair{point, NewLines(InOrder(second))})
			firsts, seconds = append(firsts, *first.Double(&first).Neg(&first)), append(seconds, second)
		}
		if want, err := curve.Pair(firsts, seconds); err != nil || Product(pairs) != want {
			t.Fatalf("a product of %d pairings differs: %v", len(pairs), err)
		}
	}
}
