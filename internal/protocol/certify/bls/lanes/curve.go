package lanes

import (
	"math/big"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// points has a point of y² = x³ + 4 in each lane, in projective coordinates. They are added and doubled by the formulas of
// Renes, Costello and Batina, which have no special cases on a curve of odd order. So the lanes never part ways, even when
// one holds infinity, or a point of small order that a liar has sent.
type points struct{ x, y, z vector }

// tripleB is three times the curve's constant.
const tripleB = 12

func (p *points) load(affine []curve.G1Affine) {
	var x, y, z [Count]fp.Element
	for i := range affine {
		x[i], y[i], z[i] = affine[i].X, affine[i].Y, fp.One()
		if affine[i].IsInfinity() {
			y[i], z[i] = z[i], y[i]
		}
	}
	p.x.load(x[:]...)
	p.y.load(y[:]...)
	p.z.load(z[:]...)
}

func (p *points) store(to []curve.G1Jac) {
	var x, y, z [Count]fp.Element
	p.x.store(x[:])
	p.y.store(y[:])
	p.z.store(z[:])
	for i := range to {
		to[i].X.Mul(&x[i], &z[i])
		to[i].Y.Square(&z[i]).Mul(&to[i].Y, &y[i])
		to[i].Z = z[i]
	}
}

// ladder has room to multiply points by numbers.
type ladder struct {
	start, base, addend, sum points
	xx, yy, zz, xy, yz, xz   vector
	minus, plus              vector
	// Lane d of these holds what X and Z are multiplied by, to multiply a point by the digit d.
	digitsX, digitsZ vector
}

func (l *ladder) double() {
	p := &l.sum
	l.yy.mul(&p.y, &p.y)
	l.zz.mul(&p.z, &p.z)
	l.xy.mul(&p.x, &p.y)
	l.yz.mul(&p.y, &p.z)
	combine(&l.minus, 1, &l.yy, -3*tripleB, &l.zz)
	combine(&l.plus, 1, &l.yy, tripleB, &l.zz)
	l.xy.times(2)
	l.yy.times(8)
	l.zz.times(tripleB)
	p.x.mul(&l.xy, &l.minus)
	dot(&p.y, &l.minus, &l.plus, 1, &l.yy, &l.zz, 1, false)
	p.z.mul(&l.yy, &l.yz)
}

func (l *ladder) add(q *points) {
	p := &l.sum
	l.xx.mul(&p.x, &q.x)
	l.yy.mul(&p.y, &q.y)
	l.zz.mul(&p.z, &q.z)
	dot(&l.xy, &p.x, &q.y, 1, &p.y, &q.x, 1, false)
	dot(&l.yz, &p.y, &q.z, 1, &p.z, &q.y, 1, false)
	dot(&l.xz, &p.x, &q.z, 1, &p.z, &q.x, 1, false)
	combine(&l.minus, 1, &l.yy, -tripleB, &l.zz)
	combine(&l.plus, 1, &l.yy, tripleB, &l.zz)
	l.xx.times(3)
	l.xz.times(tripleB)
	dot(&p.x, &l.xy, &l.minus, 1, &l.yz, &l.xz, 1, true)
	dot(&p.y, &l.plus, &l.minus, 1, &l.xx, &l.xz, 1, false)
	dot(&p.z, &l.yz, &l.plus, 1, &l.xx, &l.xy, 1, false)
}

// multiply sets the sum to the base times a number for each lane, in base 2 with the highest digit first. The digits 0 to 3
// stand for 0, 1, ω and ω².
func (l *ladder) multiply(digits []choice) {
	l.addend.y = l.base.y
	for i := range digits {
		if i > 0 {
			l.double()
			if digits[i] == (choice{}) {
				continue
			}
		}
		pick(&l.addend.x, &l.digitsX, &l.digitsX, &digits[i])
		pick(&l.addend.z, &l.digitsZ, &l.digitsZ, &digits[i])
		l.addend.x.mul(&l.addend.x, &l.base.x)
		l.addend.z.mul(&l.addend.z, &l.base.z)
		if i == 0 {
			l.sum = l.addend
		} else {
			l.add(&l.addend)
		}
	}
}

// CubeRoot is (√-3 - 1)/2. Multiplying a point's x by it multiplies the point by ω, a cube root of one.
var CubeRoot = func() (root fp.Element) {
	one := fp.One()
	root.Sqrt(root.SetInt64(-3)).Sub(&root, &one).Halve()
	return root
}()

// Multiply returns each point times its number, which is 32 digits of two bits as for ladder.multiply.
func Multiply(affine []curve.G1Affine, numbers []uint64) []curve.G1Jac {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	products := make([]curve.G1Jac, len(affine))
	for first := 0; first < len(affine); first += Count {
		end := min(first+Count, len(affine))
		var digits [32]choice
		for lane, number := range numbers[first:end] {
			for i := range digits {
				digits[i][lane] = byte(number >> (62 - 2*i) & 3)
			}
		}
		s.ladder.base.load(affine[first:end])
		s.ladder.multiply(digits[:])
		s.ladder.sum.store(products[first:end])
	}
	return products
}

// seedTimes returns the digits of the curve's seed, without its sign, times what one digit stands for.
func seedTimes(digit int8) (digits []choice) {
	for _, bit := range slices.Backward(curve.LoopCounter[:]) {
		digits = append(digits, choice(slices.Repeat([]byte{byte(bit * digit)}, Count)))
	}
	return digits
}

var seed, seedTimesRoot = seedTimes(1), seedTimes(3)

// InSubgroup reports which points of the curve are in G1. This is Scott's test, as in the library: with x the curve's seed,
// x²ω²·P + P is infinity for just those points.
func InSubgroup(affine []curve.G1Affine) []bool {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	l, inside := &s.ladder, make([]bool, 0, len(affine))
	for some := range slices.Chunk(affine, Count) {
		l.start.load(some)
		l.base = l.start
		l.multiply(seed)
		l.base = l.sum
		l.multiply(seedTimesRoot)
		l.add(&l.start)
		var z [Count]fp.Element
		l.sum.z.store(z[:len(some)])
		for i := range some {
			inside = append(inside, z[i].IsZero())
		}
	}
	return inside
}

// rootPower is (p - 3)/4, since the modulus leaves a remainder of 3.
var rootPower = new(big.Int).Rsh(fp.Modulus(), 2)

// window is how many bits of a power one multiplication can cover.
const window = 5

// RaiseForRoots raises each element to the power (p - 3)/4.
func RaiseForRoots(elements []fp.Element) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	z, odd := &s.power, &s.oddPowers
	for some := range slices.Chunk(elements, Count) {
		odd[0].load(some...)
		z.mul(&odd[0], &odd[0])
		for i := 1; i < len(odd); i++ {
			odd[i].mul(&odd[i-1], z)
		}
		*z = odd[0]
		for top := rootPower.BitLen() - 2; top >= 0; {
			// A step takes one zero, or as many bits as end in a one.
			low, digit := top, uint(0)
			for bit := top; bit > top-window && bit >= 0 && rootPower.Bit(top) == 1; bit-- {
				if rootPower.Bit(bit) == 1 {
					low, digit = bit, digit<<(low-bit)|1
				}
			}
			for ; top >= low; top-- {
				z.mul(z, z)
			}
			if digit != 0 {
				z.mul(z, &odd[digit/2])
			}
		}
		z.store(some)
	}
}
