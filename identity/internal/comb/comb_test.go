package comb

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const limbBound = 1<<limbBits + 1<<15

func newRandom(t *testing.T) (*rand.Rand, func(int) []byte) {
	if !Available {
		t.Skip("this processor has no lanes")
	}
	source := rand.NewChaCha8([32]byte{})
	return rand.New(source), func(count int) []byte {
		random := make([]byte, count)
		_, _ = source.Read(random)
		return random
	}
}

func (e element) number() *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(limb))
	}
	return n
}

func TestArithmeticIsRightAtTheEdgesOfEveryLimb(t *testing.T) {
	random, _ := newRandom(t)
	for round := range 3000 {
		var x, y, product, sum, difference, inverse, spare vector
		for i := range 2 * limbs * lanes {
			edges := []uint64{limbMask, limbMask, limbMask - 18, limbMask - 19, limbBound - 1, 0, 1, random.Uint64N(limbBound)}
			[]*vector{&x, &y}[i%2][i/2%limbs][i/2/limbs] = edges[random.IntN(1+round%len(edges))]
		}
		mul(&product, &x, &y)
		addAndSubtract(&sum, &difference, &x, &y)
		invert(&inverse, &x, &spare)
		for lane := range lanes {
			a, b := x.get(lane).number(), y.get(lane).number()
			inverted := new(big.Int)
			inverted.ModInverse(a, modulus) // It stays zero for zero.
			for got, want := range map[*vector]*big.Int{
				&x: a, &product: new(big.Int).Mul(a, b), &sum: new(big.Int).Add(a, b), &difference: new(big.Int).Sub(a, b),
				&inverse: inverted,
			} {
				e, encoded := got.get(lane), new(big.Int).Mod(want, modulus).FillBytes(make([]byte, 32))
				if slices.Reverse(encoded); e.bytes() != [32]byte(encoded) || slices.Max(e[:]) >= limbBound {
					t.Fatalf("%x and %x gave %x, want %x", a, b, e, encoded)
				}
			}
		}
	}
}

// The standard library compares the encoding of R too, so the two agree on every signature.
func expectAgreement(t *testing.T, signatures []Signature) (genuine int) {
	t.Helper()
	for i, confirmed := range Confirm(signatures) {
		s := signatures[i]
		if confirmed != ed25519.Verify(s.Key.encoded[:], s.Message, s.Bytes) {
			t.Fatalf("%x by %x of %x is confirmed: %v", s.Bytes, s.Key.encoded, s.Message, confirmed)
		} else if confirmed {
			genuine++
		}
	}
	return genuine
}

func TestOnlyGenuineSignaturesAreConfirmedInAnyLane(t *testing.T) {
	random, bytes := newRandom(t)
	var signatures []Signature
	for bit := range 8 * ed25519.SignatureSize {
		secret, message := ed25519.NewKeyFromSeed(bytes(32)), bytes(32)
		key, genuine := NewKey([32]byte(secret[32:])), ed25519.Sign(secret, message)
		flipped, unreduced := slices.Clone(genuine), slices.Clone(genuine)
		flipped[bit/8] ^= 1 << (bit % 8)
		slices.Reverse(unreduced[32:])
		order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
		order.Add(order, new(big.Int).SetBytes(unreduced[32:])).FillBytes(unreduced[32:])
		slices.Reverse(unreduced[32:])
		signatures = append(signatures, Signature{key, message, genuine}, Signature{key, message, flipped},
			Signature{key, message, unreduced}, Signature{key, bytes(32), genuine}, Signature{key, message, make([]byte, 64)})
	}
	random.Shuffle(len(signatures), func(i, j int) { signatures[i], signatures[j] = signatures[j], signatures[i] })
	genuine := 0
	for len(signatures) > 0 {
		count := min(random.IntN(3*lanes), len(signatures))
		genuine, signatures = genuine+expectAgreement(t, signatures[:count]), signatures[count:]
	}
	if genuine != 8*ed25519.SignatureSize {
		t.Errorf("%d were confirmed", genuine)
	}
}

func TestPartsOfSmallOrderAreNotOverlooked(t *testing.T) {
	_, bytes := newRandom(t)
	mixed := func(torsion *curve.EdwardsPoint) (*scalar.Scalar, [32]byte) {
		secret, _ := scalar.NewFromBytesModOrderWide(bytes(64))
		point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point.Add(point, torsion))
	}
	var signatures []Signature
	for n := range 256 {
		secret, public := mixed(curve.EIGHT_TORSION[n%8])
		nonce, r := mixed(curve.EIGHT_TORSION[n/8%8])
		hash, s := sha512.Sum512(slices.Concat(r[:], public[:])), make([]byte, 32)
		k, _ := scalar.NewFromBytesModOrderWide(hash[:])
		_ = k.Add(k.Mul(k, secret), nonce).ToBytes(s)
		signatures = append(signatures, Signature{NewKey(public), nil, slices.Concat(r[:], s)})
	}
	if genuine := expectAgreement(t, signatures); genuine == 0 || genuine == len(signatures) {
		t.Errorf("%d were confirmed", genuine)
	}
}
