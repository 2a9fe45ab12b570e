package certify

import (
	"math/bits"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/bls"
	"harbourline.example/calltree/internal/testing/seven"
)

// Preparing a quorum takes longer than checking a certificate in a batch, and any five may be the first to sign a block.
func TestNoQuorumOfEightRegionsIsPreparedTwice(t *testing.T) {
	const ledgers = 48
	_, _, _, generator := curve.Generators()
	compressed := generator.Bytes()
	key, v, first := bls.ParseKey(compressed[:]), NewVerifier(), map[quorum]*bls.Signers{}
	for n := range 2 * ledgers {
		r := &roster{digest: identity.Digest{byte(n % ledgers)}}
		for seat := range r.bls {
			r.bls[seat] = key
		}
		for signers := range uint32(1 << seven.Seats) {
			if bits.OnesCount32(signers) != seven.Quorum {
				continue
			}
			q, prepared := quorum{r.digest, signers}, v.prepared(attestation{roster: r, signers: signers})
			if n >= ledgers && first[q] != prepared {
				t.Fatalf("seats %v of ledger %d were prepared again", Seats(signers), n%ledgers)
			}
			first[q] = prepared
		}
	}
}

func TestALargeSetPushesOutNoQuorumOfASmallOne(t *testing.T) {
	_, _, _, generator := curve.Generators()
	compressed := generator.Bytes()
	v, small, large := NewVerifier(), &roster{seats: seven.Seats}, &roster{digest: identity.Digest{1}, seats: 31}
	key := bls.ParseKey(compressed[:])
	for seat := range large.bls {
		small.bls[seat], large.bls[seat] = key, key
	}
	usual := attestation{roster: small, signers: 0b11111}
	first := v.prepared(usual)
	for signers := range uint32(rememberedQuorums) {
		v.prepared(attestation{roster: large, signers: signers + 1})
	}
	if v.prepared(usual) != first {
		t.Error("the small set's quorum was prepared again")
	}
}
