package identity

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbourline.example/calltree/wire"
)

// crookedClaim is signed by one of a few keys. The key and R each have a part of small order, and may have no other. Some have
// an encoding that is not the canonical one, or a wrong bit.
func crookedClaim(random *rand.Rand) Claim {
	point := func(secret uint64, torsion int) (*scalar.Scalar, []byte) {
		n := scalar.NewFromUint64(secret)
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n)
		return n, new(curve.CompressedEdwardsY).SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion]))[:]
	}
	secret, key := point(random.Uint64N(3)*0x9e3779b97f4a7c15, random.IntN(8))
	nonce, r := point(random.Uint64N(2)*random.Uint64(), random.IntN(2)*random.IntN(8))
	if r[0] <= 1 && !slices.ContainsFunc(r[1:31], func(b byte) bool { return b != 0 }) && random.IntN(2) == 0 {
		r = slices.Concat([]byte{0xed + r[0]}, slices.Repeat([]byte{0xff}, 30), []byte{r[31] | 0x7f}) // Its y has p added.
	}
	if random.IntN(8) == 0 {
		r[31] ^= 0x80
	}
	digest := Digest{byte(random.Uint32()), byte(random.Uint32())}
	hash, signature := sha512.Sum512(slices.Concat(r, key, digest[:])), slices.Concat(r, make([]byte, 32))
	k, _ := scalar.NewFromBytesModOrderWide(hash[:])
	_ = k.Add(k.Mul(k, secret), nonce).ToBytes(signature[32:])
	if random.IntN(8) == 0 {
		signature[random.IntN(SignatureBytes)] ^= 1 << random.IntN(8)
	}
	return Claim{digest, &wire.Signature{PublicKey: key, Signature: signature}}
}

func TestVerdictsAreTheLibrarysWhileKeysEarnTablesOnManyGoroutines(t *testing.T) {
	frequent.Purge()
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				var claims []Claim
				var want []bool
				for range random.IntN(20) {
					c := crookedClaim(random)
					claims = append(claims, c)
					want = append(want, ed25519.VerifyWithOptions(c.Signature.PublicKey, c.Digest[:], c.Signature.Signature, rule))
				}
				if got := Verify(claims); !slices.Equal(got, want) {
					t.Errorf("got %v, want %v", got, want)
				}
			}
		})
	}
	group.Wait()
}
