package identity_test

import (
	"crypto"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"harbourline.example/calltree/identity"
)

func digests(count int) (all []identity.Digest) {
	for n := range count {
		all = append(all, identity.Hash("test", []byte{byte(n)}))
	}
	return all
}

func TestEachDigestOfABatchIsProvedAloneAndOnlyByItsOwnPath(t *testing.T) {
	for _, key := range []crypto.Signer{seeded(0), p256()} {
		for _, size := range []int{1, 2, 3, 7, identity.BatchSize} {
			all := digests(size)
			signature, paths, err := identity.SignBatch(key, all)
			if err != nil {
				t.Fatal(err)
			}
			proves := func(digest identity.Digest, path []byte) bool {
				root, ok := identity.BatchRoot(digest, path)
				return ok && identity.Claim{Digest: root, Signature: signature}.Valid()
			}
			for n, digest := range all {
				if !proves(digest, paths[n]) {
					t.Errorf("digest %d of %d is not proved", n, size)
				}
				padded := slices.Concat(paths[n], make([]byte, 32))
				if proves(identity.Hash("another"), paths[n]) || proves(digest, padded) || proves(digest, padded[:len(padded)-31]) {
					t.Errorf("digest %d of %d could be replaced or padded", n, size)
				}
				if size > 1 && (proves(digest, paths[(n+1)%size]) || proves(digest, paths[n][32:])) {
					t.Errorf("digest %d of %d has a second path", n, size)
				}
			}
		}
	}
	for _, size := range []int{0, identity.BatchSize + 1} {
		if _, _, err := identity.SignBatch(seeded(0), digests(size)); err == nil {
			t.Errorf("a batch of %d was signed", size)
		}
	}
}

func TestSiftChecksAClaimOnceAndLetsNoOtherRideOnIt(t *testing.T) {
	good, otherKey, otherBytes := claim(seeded(0), 1), claim(seeded(0), 1), claim(seeded(0), 1)
	otherKey.Signature.PublicKey = must(identity.PublicKey(seeded(1)))
	otherBytes.Signature.Signature[40]++
	checked := 0
	verify := func(claims []identity.Claim) []bool {
		checked += len(claims)
		return identity.Verify(claims)
	}
	items := [][]identity.Claim{{good}, {good, good}, {good, otherKey}, {good}, {otherBytes}}
	genuine, forged := identity.Sift(verify, items, func(claims []identity.Claim) []identity.Claim { return claims })
	if len(genuine) != 3 || len(forged) != 2 || len(forged[0]) != 2 || checked != 4 {
		t.Errorf("%d are genuine and %d forged, after %d checks", len(genuine), len(forged), checked)
	}
}

func BenchmarkOneP256Signature(b *testing.B) {
	c := claim(p256(), 1)
	for b.Loop() {
		c.Valid()
	}
}

func TestHashIsTheSameForSmallInputsAndLarge(t *testing.T) {
	for size := range 1000 {
		part := make([]byte, size)
		input := slices.Concat([]byte("\x00\x00\x00\x01d"), binary.BigEndian.AppendUint32(nil, uint32(size)), part)
		if identity.Hash("d", part) != sha256.Sum256(input) {
			t.Fatalf("a part of %d bytes has another hash", size)
		}
	}
}
