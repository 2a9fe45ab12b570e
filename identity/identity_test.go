package identity_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func seeded(n int) ed25519.PrivateKey {
	seed := identity.Hash("test", fmt.Append(nil, n))
	return ed25519.NewKeyFromSeed(seed[:])
}

func p256() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func claim(key crypto.Signer, n int) identity.Claim {
	digest := identity.Hash("message", fmt.Append(nil, n))
	return identity.Claim{Digest: digest, Signature: must(identity.Sign(key, digest))}
}

func claims(count, keys int) []identity.Claim {
	all := make([]identity.Claim, count)
	for n := range all {
		all[n] = claim(seeded(n%keys), n)
	}
	return all
}

// remote hides a key's type, as an HSM does.
type remote struct{ crypto.Signer }

func TestAKeySignsAlikeInMemoryAndBehindAnInterface(t *testing.T) {
	near, far := claim(seeded(1), 0), claim(remote{seeded(1)}, 0)
	if !bytes.Equal(near.Signature.Signature, far.Signature.Signature) {
		t.Error("the signatures differ")
	}
}

func TestHashKeepsPartsApart(t *testing.T) {
	digests := []identity.Digest{
		identity.Hash("a", []byte("b"), []byte("c")),
		identity.Hash("a", []byte("bc")),
		identity.Hash("ab", []byte("c")),
		identity.Hash("a", []byte("b"), []byte("c"), nil),
	}
	for i, digest := range digests {
		if slices.Contains(digests[:i], digest) {
			t.Errorf("digest %d is not new", i)
		}
	}
}

func TestABatchFindsExactlyItsBadClaims(t *testing.T) {
	spoilers := []func(*identity.Claim){
		func(c *identity.Claim) { c.Digest[0] ^= 1 },
		func(c *identity.Claim) { c.Signature.Signature[3] ^= 1 },
		func(c *identity.Claim) { c.Signature.Signature[40] ^= 1 },
		func(c *identity.Claim) { c.Signature.Signature[63] ^= 0x30 },
		func(c *identity.Claim) { c.Signature.Signature[63] ^= 0x80 },
		func(c *identity.Claim) { c.Signature.Signature = c.Signature.Signature[:63] },
		func(c *identity.Claim) { c.Signature.PublicKey = must(identity.PublicKey(seeded(99))) },
		func(c *identity.Claim) { c.Signature.PublicKey = nil },
		func(c *identity.Claim) { c.Signature = nil },
	}
	for _, size := range []int{1, 2, 5, 40, 300} {
		for n, spoil := range spoilers {
			batch := append(claims(size, 7), claim(p256(), 0), claim(p256(), 1))
			if slices.Contains(identity.Verify(batch), false) {
				t.Fatalf("a good batch of %d was refused", size)
			}
			bad := []int{size / 2, size + 1}
			for _, i := range bad {
				spoil(&batch[i])
			}
			for i, valid := range identity.Verify(batch) {
				if valid == slices.Contains(bad, i) || valid != batch[i].Valid() {
					t.Errorf("batch of %d, spoiler %d: claim %d is %v", size, n, i, valid)
				}
			}
		}
	}
}

func TestErrorsDoNotCancelInABatch(t *testing.T) {
	batch := claims(8, 1)
	a, b := batch[0].Signature.Signature[32:], batch[1].Signature.Signature[32:]
	swapped := bytes.Clone(a)
	copy(a, b)
	copy(b, swapped)
	if got := identity.Verify(batch); got[0] || got[1] || slices.Contains(got[2:], false) {
		t.Errorf("got %v", got)
	}
}

var (
	neutral    = append([]byte{1}, make([]byte, 31)...)
	orderEight = must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
)

// twisted signs with the secret 1 and the nonce 1, and adds points of small order to the key and to R. Only a verifier
// that clears the cofactor accepts that.
func twisted(digest identity.Digest, onKey, onR []byte) (key, signature []byte) {
	add := func(encoded []byte) []byte {
		point := new(curve.EdwardsPoint)
		if err := point.UnmarshalBinary(encoded); err != nil {
			panic(err)
		}
		return must(point.Add(point, curve.ED25519_BASEPOINT_POINT).MarshalBinary())
	}
	key, r := add(onKey), add(onR)
	hash := sha512.Sum512(slices.Concat(r, key, digest[:]))
	s := must(scalar.NewFromBytesModOrderWide(hash[:]))
	return key, append(r, must(s.Add(s, scalar.One()).MarshalBinary())...)
}

func TestPointsOfMixedOrderGetOneVerdict(t *testing.T) {
	for n := range 32 {
		c := claim(seeded(0), n)
		c.Signature.PublicKey, c.Signature.Signature = twisted(c.Digest, orderEight, orderEight)
		if !c.Valid() || slices.Contains(identity.Verify(append(claims(3, 2), c, c)), false) {
			t.Errorf("message %d was refused", n)
		}
	}
}

func TestKeysForWhichAnyoneCouldSignAreRefused(t *testing.T) {
	for _, key := range [][]byte{neutral, make([]byte, 32), orderEight} {
		forged := identity.Claim{Signature: &wire.Signature{PublicKey: key, Signature: slices.Concat(neutral, make([]byte, 32))}}
		if identity.CheckKey(key) == nil || forged.Valid() || identity.Verify(append(claims(9, 2), forged))[9] {
			t.Errorf("key %x was accepted", key)
		}
	}
	notAPoint, notCanonical := append([]byte{2}, make([]byte, 31)...), append([]byte{0xf0}, bytes.Repeat([]byte{0xff}, 31)...)
	for _, key := range [][]byte{nil, notAPoint, notCanonical, make([]byte, 33)} {
		if identity.CheckKey(key) == nil {
			t.Errorf("key %x was accepted", key)
		}
	}
}

func TestKeyFiles(t *testing.T) {
	for _, key := range []crypto.Signer{identity.GenerateKey(), p256()} {
		path := filepath.Join(t.TempDir(), "member.key")
		if err := identity.WriteKey(path, key); err != nil {
			t.Fatal(err)
		}
		if identity.WriteKey(path, key) == nil {
			t.Error("a key file was overwritten")
		}
		mangled := "\ufeff" + strings.ReplaceAll(string(must(os.ReadFile(path))), "\n", "\r\n") + "\r\n"
		if err := os.WriteFile(path, []byte(mangled), 0o600); err != nil {
			t.Fatal(err)
		}
		public := must(identity.PublicKey(must(identity.ReadKey(path))))
		if !bytes.Equal(public, must(identity.PublicKey(key))) || identity.CheckKey(public) != nil {
			t.Errorf("read back %x", public)
		}
		if err := os.Chmod(path, 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := identity.ReadKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("an open key file gave %v", err)
		}
	}
	if _, err := identity.PublicKey(must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))); err == nil {
		t.Error("a P-384 key was accepted")
	}
}

// Validators batch differently, so a signature that passed in one batch and failed in another would split a ledger.
func FuzzOneVerdictAloneAndInABatch(f *testing.F) {
	others := claims(6, 2)
	for _, c := range []identity.Claim{claim(seeded(0), 9), claim(p256(), 9)} {
		f.Add(c.Signature.PublicKey, c.Signature.Signature)
	}
	f.Add(neutral, append(bytes.Clone(neutral), make([]byte, 32)...))
	digest := claim(seeded(0), 9).Digest
	key, signature := twisted(digest, orderEight, neutral)
	f.Add(key, signature)
	f.Fuzz(func(t *testing.T, key, signature []byte) {
		c := identity.Claim{Digest: digest, Signature: &wire.Signature{PublicKey: key, Signature: signature}}
		verdicts := identity.Verify(append([]identity.Claim{c}, others...))
		if verdicts[0] != c.Valid() || slices.Contains(verdicts[1:], false) || verdicts[0] && identity.CheckKey(key) != nil {
			t.Errorf("alone %v, in a batch %v", c.Valid(), verdicts)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, size := range []int{1, 2, 5, 20, 60, 200, 1000} {
		batch := claims(size, 40)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				identity.Verify(batch)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/signature")
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key := seeded(0)
	for b.Loop() {
		must(identity.Sign(key, identity.Digest{}))
	}
}
