package bls_test

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	blst "github.com/supranational/blst/bindings/go"

	"harbourline.example/calltree/internal/protocol/certify/bls"
)

// signed is a claim as bytes, which both libraries can judge. Format 1 was checked by blst.
type signed struct {
	name               string
	keys               [][]byte
	message, signature []byte
}

func sign(message string, signers ...int) signed {
	s, shares := signed{name: "genuine", message: []byte(message)}, [][]byte{}
	for _, n := range signers {
		secret := blst.KeyGen(fmt.Appendf(nil, "%32d", n))
		s.keys = append(s.keys, new(blst.P2Affine).From(secret).Compress())
		shares = append(shares, new(blst.P1Affine).Sign(secret, s.message, []byte(bls.Signing)).Compress())
	}
	s.signature = bls.Add(shares)
	return s
}

func (s signed) byBlst() bool {
	var sum blst.P2Aggregate
	for _, compressed := range s.keys {
		key := new(blst.P2Affine).Uncompress(compressed)
		if key == nil || !key.KeyValidate() {
			return false
		}
		sum.Add(key, false)
	}
	signature := new(blst.P1Affine).Uncompress(s.signature)
	return signature != nil && signature.SigValidate(true) &&
		signature.Verify(false, sum.ToAffine(), false, s.message, []byte(bls.Signing))
}

// prepared gives the same keys the same Signers, as a verifier does, so that a batch joins their pairings.
type prepared map[string]*bls.Signers

func (p prepared) claim(s signed) bls.Claim {
	name := string(bytes.Join(s.keys, nil))
	if p[name] == nil {
		var keys []*bls.Key
		for _, key := range s.keys {
			keys = append(keys, bls.ParseKey(key))
		}
		p[name] = bls.Prepare(keys...)
	}
	return bls.Claim{Signers: p[name], Message: s.message, Signature: s.signature}
}

func flip(point []byte, at int, bits byte) []byte {
	point = slices.Clone(point)
	point[at] ^= bits
	return point
}

// unreduced adds the field's modulus to the first coordinate, and returns nil if that would spill into the flags.
func unreduced(point []byte) []byte {
	flags := point[0] & 0xe0
	x := new(big.Int).SetBytes(flip(point[:48], 0, flags))
	if x.Add(x, fp.Modulus()).BitLen() > 381 {
		return nil
	}
	return append(flip(x.FillBytes(make([]byte, 48)), 0, flags), point[48:]...)
}

// misencodings are a point under every other set of flags, and other bytes that a lenient parser might take.
func misencodings(point, uncompressed []byte) [][]byte {
	found := [][]byte{nil, point[:len(point)-1], append(slices.Clone(point), 0), uncompressed, unreduced(point)}
	for flags := range byte(8) {
		found = append(found, flip(make([]byte, len(point)), 0, flags<<5), flip(point, len(point)-1, flags+1))
		if flags > 0 {
			found = append(found, flip(point, 0, flags<<5))
		}
	}
	return found
}

func spoiled(s signed) (cases []signed) {
	signature := func(name string, b []byte) { cases = append(cases, signed{name, s.keys, s.message, b}) }
	key := func(name string, b []byte) {
		cases = append(cases, signed{name, append([][]byte{b}, s.keys[1:]...), s.message, s.signature})
	}
	for _, b := range misencodings(s.signature, new(blst.P1Affine).Uncompress(s.signature).Serialize()) {
		signature("a misencoded signature", b)
	}
	for _, b := range misencodings(s.keys[0], new(blst.P2Affine).Uncompress(s.keys[0]).Serialize()) {
		key("a misencoded key", b)
	}

	// The pairing cannot see a part outside G1, so only the subgroup check refuses these.
	torsion := curve.GeneratePointNotInG1(fp.NewElement(uint64(s.signature[1]) + 1))
	outside := new(curve.G1Affine).FromJacobian(&torsion).Bytes()
	signature("plus a point outside G1", bls.Add([][]byte{s.signature, outside[:]}))
	signature("plus a point of order 3", bls.Add([][]byte{s.signature, flip(make([]byte, 48), 0, 0x80)}))
	twisted := curve.GeneratePointNotInG2(curve.E2{A0: fp.NewElement(5), A1: fp.NewElement(7)})
	var first curve.G2Affine
	_, _ = first.SetBytes(s.keys[0])
	moved := new(curve.G2Affine).FromJacobian(twisted.AddMixed(&first)).Bytes()
	key("a key outside G2", moved[:])

	opposed := [][]byte{s.keys[0], flip(s.keys[0], 0, 0x20)}
	return append(cases,
		signed{"keys that cancel", opposed, s.message, s.signature},
		signed{"keys that cancel, and infinity", opposed, s.message, flip(make([]byte, 48), 0, 0xc0)},
		signed{"another message", s.keys, []byte("another"), s.signature},
		signed{"a signer too few", s.keys[1:], s.message, s.signature})
}

func TestEveryVerdictIsBlstsAloneAndInAnyBatch(t *testing.T) { bls.OnEachPath(t, everyVerdictIsBlsts) }

func everyVerdictIsBlsts(t *testing.T) {
	random, known := rand.New(rand.NewPCG(1, 2)), prepared{}
	var good, bad []signed
	for n := range 24 {
		good = append(good, sign(fmt.Sprint(n/2), n%5, 5, 6, 7, 8))
	}
	// A key may be added to itself, and a message under opposite keys makes the signatures' sum infinity.
	opposite := sign("0", 1)
	opposite.keys[0], opposite.signature = flip(opposite.keys[0], 0, 0x20), flip(opposite.signature, 0, 0x20)
	good = append(good, sign("", 1, 1), sign("0", 1), opposite)
	if !slices.ContainsFunc(good[:6], func(s signed) bool { return unreduced(s.signature) != nil }) {
		t.Fatal("no signature has a second encoding")
	}
	for _, s := range good[:6] {
		bad = append(bad, spoiled(s)...)
	}
	for i, s := range slices.Concat(good, bad) {
		ours, theirs := bls.Verify(bls.Signing, []bls.Claim{known.claim(s)})[0], s.byBlst()
		if ours != theirs || ours != (i < len(good)) {
			t.Errorf("%s, %x: we say %v, and blst says %v", s.name, s.signature, ours, theirs)
		}
	}
	for range 150 {
		var claims []bls.Claim
		var want []bool
		for range 1 + random.IntN(9) {
			s, holds := good[random.IntN(len(good))], false
			switch random.IntN(8) {
			case 0:
				s = bad[random.IntN(len(bad))]
			case 1:
				s.message = []byte("another")
			default:
				holds = true
			}
			claims, want = append(claims, known.claim(s)), append(want, holds)
		}
		if got := bls.Verify(bls.Signing, claims); !slices.Equal(got, want) {
			t.Errorf("a batch gave %v, want %v", got, want)
		}
	}
}

func TestTheHashIsBlsts(t *testing.T) { bls.OnEachPath(t, theHashIsBlsts) }

func theHashIsBlsts(t *testing.T) {
	for n := range 1000 {
		for _, suite := range []bls.Suite{bls.Signing, bls.Possession} {
			message := bytes.Repeat([]byte{byte(n)}, n/4)
			if !bytes.Equal(bls.Hash(suite, message).Point(), blst.HashToG1(message, []byte(suite)).Serialize()) {
				t.Fatalf("the hashes of %x differ", message)
			}
		}
	}
}

func TestErrorsDoNotCancel(t *testing.T) { bls.OnEachPath(t, errorsDoNotCancel) }

func errorsDoNotCancel(t *testing.T) {
	known, offset := prepared{}, sign("offset", 9).signature
	for first := range 4 {
		for second := range first {
			claims, want := make([]bls.Claim, 4), []bool{true, true, true, true}
			for i := range claims {
				claims[i] = known.claim(sign(fmt.Sprint(i), 1))
			}
			claims[first].Signature = bls.Add([][]byte{claims[first].Signature, offset})
			claims[second].Signature = bls.Add([][]byte{claims[second].Signature, flip(offset, 0, 0x20)})
			want[first], want[second] = false, false
			if got := bls.Verify(bls.Signing, claims); !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
	}
}

func FuzzAgreesWithBlst(f *testing.F) {
	s, other := sign("header", 1), prepared{}.claim(sign("other", 2))
	f.Add(s.keys[0], s.message, s.signature)
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		s := signed{keys: [][]byte{key}, message: message, signature: signature}
		if got := bls.Verify(bls.Signing, []bls.Claim{other, prepared{}.claim(s)}); !got[0] || got[1] != s.byBlst() {
			t.Errorf("got %v, and blst says %v", got, s.byBlst())
		}
		if !bytes.Equal(bls.Hash(bls.Signing, message).Point(), blst.HashToG1(message, []byte(bls.Signing)).Serialize()) {
			t.Error("the hashes differ")
		}
	})
}

// BenchmarkVerify starts from bytes, and goes round more messages than the hashes that are remembered.
func BenchmarkVerify(b *testing.B) {
	const messages = 600
	for _, shape := range []struct{ claims, quorums, bad int }{{1, 1, 0}, {4, 4, 0}, {6, 6, 0}, {6, 6, 1}, {6, 6, 6}, {20, 1, 0}} {
		b.Run(fmt.Sprintf("%d-of-%d-quorums-%d-bad", shape.claims, shape.quorums, shape.bad), func(b *testing.B) {
			known, pool, claims := prepared{}, make([]signed, messages), make([]bls.Claim, shape.claims)
			for i := range pool {
				pool[i] = sign(fmt.Sprint(i), i%shape.quorums)
				if place := i + i/shape.claims; place%shape.claims < shape.bad {
					pool[i].message = fmt.Append(nil, "not ", i)
				}
			}
			next := 0
			for b.Loop() {
				for i := range claims {
					claims[i], next = known.claim(pool[next]), (next+1)%messages
				}
				bls.Verify(bls.Signing, claims)
			}
		})
	}
}
