// Package comb confirms Ed25519 signatures by keys that sign often, eight at a time, with the 52-bit multiplications of AVX-512.
// It handles only public values, and nothing here may be called unless Available is true.
//
// It never refuses a signature. It computes sB - kA, and confirms the signature if that is encoded as its R, which satisfies
// any rule for verifying. What it does not confirm is left to the library, so a verdict does not depend on the processor.
//
// The method is Lim and Lee's comb. A number is cut into eight parts of 32 bits, and a key's table has the first multiples of
// its point at the start of each part. The parts then share 28 doublings, where a whole number would take 252.
package comb

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"math/bits"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// A number has 64 digits of four bits, which range from -8 to 8.
	digitBits, largestDigit = 4, 8
	parts, digitsInPart     = lanes, 64 / parts
)

// multiple is one of addends' lanes. It also has the T of its negative, in which plus and minus change places.
type multiple struct{ plus, minus, z, t, negatedT element }

// Key is a public key with its table, which takes 13 KiB and never changes.
type Key struct {
	encoded [32]byte
	// table[i][j] is the point times (j + 1)·2³²ⁱ.
	table [parts][largestDigit]multiple
}

var base = sync.OnceValue(func() *Key { return NewKey(*curve.ED25519_BASEPOINT_COMPRESSED) })

// NewKey takes about as long as the library takes for two signatures. The library must have accepted the key already.
func NewKey(encoded [32]byte) *Key {
	a := adders.Get().(*adder)
	defer adders.Put(a)
	x, y := decompress(encoded)
	a.sum.x.fill(elementOf(x))
	a.sum.y.fill(elementOf(y))
	a.sum.z.fill(element{1})
	a.sum.t.fill(elementOf(new(big.Int).Mul(x, y)))
	for part := range parts {
		if part > 0 {
			a.double(digitBits * digitsInPart)
		}
		a.saved.x.set(part, new(a.sum.x.get(part)))
		a.saved.y.set(part, new(a.sum.y.get(part)))
		a.saved.z.set(part, new(a.sum.z.get(part)))
		a.saved.t.set(part, new(a.sum.t.get(part)))
	}

	key, q := &Key{encoded: encoded}, &a.next
	a.sum = a.saved
	for j := range largestDigit {
		a.prepare(&a.sum)
		addAndSubtract(&a.a, &a.b, &a.zero, &q.t)
		for i := range parts {
			key.table[i][j] = multiple{q.plus.get(i), q.minus.get(i), q.z.get(i), q.t.get(i), a.b.get(i)}
		}
		a.prepare(&a.saved)
		a.add()
	}
	return key
}

// Signature is the 64 bytes by which a key is said to have signed a message.
type Signature struct {
	Key            *Key
	Message, Bytes []byte
}

// Confirm reports which signatures are certainly genuine.
func Confirm(signatures []Signature) []bool {
	a := adders.Get().(*adder)
	defer adders.Put(a)
	confirmed := make([]bool, 0, len(signatures))
	for some := range slices.Chunk(signatures, lanes) {
		var products [lanes][2]product
		for lane, signature := range some {
			signature.Key.readAhead()
			products[lane][0], products[lane][1] = signature.products()
		}
		base().readAhead()
		a.multiply(products[:len(some)])
		invert(&a.a, &a.sum.z, &a.b)
		mul(&a.sum.x, &a.sum.x, &a.a)
		mul(&a.sum.y, &a.sum.y, &a.a)
		for lane, signature := range some {
			encoded := a.sum.y.get(lane).bytes()
			encoded[31] |= a.sum.x.get(lane).bytes()[0] << 7
			r, s := signature.Bytes[:32], signature.Bytes[32:]
			confirmed = append(confirmed, bytes.Equal(encoded[:], r) && scalar.ScMinimalVartime(s))
		}
	}
	return confirmed
}

// product is a key's point times a number.
type product struct {
	key    *Key
	digits [parts * digitsInPart]int8
}

// products returns sB and -kA.
func (signature Signature) products() (sB, kA product) {
	hash := sha512.Sum512(slices.Concat(signature.Bytes[:32], signature.Key.encoded[:], signature.Message))
	var s, k scalar.Scalar
	// These fail only for the wrong number of bytes.
	_, _ = s.SetBytesModOrder(signature.Bytes[32:])
	_, _ = k.SetBytesModOrderWide(hash[:])
	sB, kA = product{base(), s.ToRadix16()}, product{signature.Key, k.ToRadix16()}
	for i := range kA.digits {
		kA.digits[i] = -kA.digits[i]
	}
	return sB, kA
}

// multiply sets the first sums to those of two products each. Lanes that would be idle take some of the parts, so the lane of a
// signature is followed by others at steps of a stride, whose sums are added up at the end.
func (a *adder) multiply(products [][2]product) {
	stride := 1 << bits.Len(uint(len(products)-1))
	a.sum = points{}
	a.sum.y.fill(element{1})
	a.sum.z.fill(element{1})
	for place := digitsInPart - 1; place >= 0; place-- {
		for first := 0; first < 2*parts; first += lanes / stride {
			for n := range lanes / stride {
				for i := range products {
					a.next.choose(i+n*stride, &products[i][(first+n)/parts], (first+n)%parts, place)
				}
			}
			a.add()
		}
		if place > 0 {
			a.double(digitBits)
		}
	}
	for half := lanes / 2; half >= stride; half /= 2 {
		a.saved.x.lower(&a.sum.x, half)
		a.saved.y.lower(&a.sum.y, half)
		a.saved.z.lower(&a.sum.z, half)
		a.saved.t.lower(&a.sum.t, half)
		a.prepare(&a.saved)
		a.add()
	}
}

var neutral = multiple{plus: element{1}, minus: element{1}, z: element{2}}

// choose puts in a lane what one digit of a product adds.
func (q *addends) choose(lane int, of *product, part, place int) {
	m, digit := &neutral, of.digits[part*digitsInPart+place]
	if digit != 0 {
		m = &of.key.table[part][max(digit, -digit)-1]
	}
	plus, minus, t := &m.plus, &m.minus, &m.t
	if digit < 0 {
		plus, minus, t = minus, plus, &m.negatedT
	}
	q.plus.set(lane, plus)
	q.minus.set(lane, minus)
	q.z.set(lane, &m.z)
	q.t.set(lane, t)
}

// readAhead touches each line of the table in order. The cache has usually lost it, and would otherwise fetch it piece by piece.
//
//go:noinline
func (k *Key) readAhead() (touched uint64) { //nolint:unparam // Without a result, the reads would be compiled away.
	for i := range k.table {
		for j := range k.table[i] {
			m := &k.table[i][j]
			touched |= m.plus[0] | m.minus[2] | m.z[4] | m.negatedT[0]
		}
	}
	return touched
}
