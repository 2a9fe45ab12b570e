// Package lanes does the arithmetic of a BLS12-381 check on eight field elements at a time, with the 52-bit multiplications
// of AVX-512. It handles only public values. Its arithmetic must not be called unless Available is true.
//
// There are four primitives, in vector_amd64.s, and everything else is built from them. An element has 416 bits of room and
// the modulus p has 381, so no result needs to be reduced fully. A result of dot or weave is below 3p, if its products add
// up to less than 2³⁵p². Only such results are combined, which gives less than 256p, and that only ever feeds a product.
package lanes

import (
	"math/big"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	// Count is how many elements take no longer than one.
	Count    = 8
	limbs    = 8
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

// vector has an element in each lane, times 2⁴¹⁶. Its rows are the limbs, lowest first, and each row fills a register.
type vector [limbs][Count]uint64

// choice says where each lane comes from: 0 to 7 are the lanes of one vector, and 8 to 15 are those of another.
type choice [Count]byte

//nolint:unused // The assembly reads these.
var (
	modulus = limbsOf(fp.Modulus())
	// slack is the multiple of the modulus that keeps a difference positive.
	slack = limbsOf(new(big.Int).Lsh(fp.Modulus(), 7))
	// negatedInverse is -1/p modulo 2⁵².
	negatedInverse = -new(big.Int).ModInverse(fp.Modulus(), big.NewInt(1<<limbBits)).Uint64()
)

// The library keeps an element times 2³⁸⁴. A product with one of these changes from that form to ours, or back.
var intoLanes, outOfLanes = powerOfTwo(2*limbs*limbBits - 64*fp.Limbs), powerOfTwo(64 * fp.Limbs)

func limbsOf(n *big.Int) (split [limbs]uint64) {
	for i := range split {
		split[i] = new(big.Int).Rsh(n, uint(i*limbBits)).Uint64() & limbMask
	}
	return split
}

func powerOfTwo(exponent int64) *vector {
	v := new(vector)
	for i, limb := range limbsOf(new(big.Int).Exp(big.NewInt(2), big.NewInt(exponent), fp.Modulus())) {
		for lane := range Count {
			v[i][lane] = limb
		}
	}
	return v
}

// mul sets z to x·y, lane by lane.
func (z *vector) mul(x, y *vector) { dot(z, x, y, 1, nil, nil, 0, false) }

// times multiplies z by a small number.
func (z *vector) times(n int) { combine(z, n, z, 0, z) }

// load puts up to eight elements in the first lanes, and zero in the rest.
func (z *vector) load(elements ...fp.Element) {
	*z = vector{}
	for lane, e := range elements {
		for i := range limbs {
			word, shift := i*limbBits/64, i*limbBits%64
			limb := e[word] >> shift
			if word+1 < fp.Limbs {
				limb |= e[word+1] << (64 - shift)
			}
			z[i][lane] = limb & limbMask
		}
	}
	z.mul(z, intoLanes)
}

// store copies the first lanes to the elements.
func (z *vector) store(elements []fp.Element) {
	var v vector
	v.mul(z, outOfLanes)
	for lane := range elements {
		var e fp.Element
		for i := range limbs {
			word, shift := i*limbBits/64, i*limbBits%64
			e[word] |= v[i][lane] << shift
			if word+1 < fp.Limbs {
				e[word+1] |= v[i][lane] >> (64 - shift)
			}
		}
		elements[lane] = reduced(e)
	}
}

var modulusWords = func() (words fp.Element) {
	for i := range words {
		words[i] = new(big.Int).Rsh(fp.Modulus(), uint(64*i)).Uint64()
	}
	return words
}()

// reduced subtracts the modulus for as long as it can.
func reduced(e fp.Element) fp.Element {
	for {
		var less fp.Element
		var borrow uint64
		for i := range e {
			less[i], borrow = bits.Sub64(e[i], modulusWords[i], borrow)
		}
		if borrow != 0 {
			return e
		}
		e = less
	}
}
