package certify

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/bls"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// roster is a validator set's signing keys, parsed once.
type roster struct {
	digest        identity.Digest
	scheme        wire.Scheme
	seats, quorum int
	node          [limits.MostSeats][]byte
	bls           [limits.MostSeats]*bls.Key // nil if invalid
	// cheats has a bit for each seat that has sent a bad share. It decides the order of checks, never a verdict.
	cheats atomic.Uint32
}

func rosterDigest(set *wire.ValidatorSet) identity.Digest {
	parts := append(make([][]byte, 0, 1+2*set.Seats()), binary.BigEndian.AppendUint32(nil, uint32(set.GetScheme())))
	for _, validator := range set.GetValidators() {
		parts = append(parts, validator.GetNodeKey(), validator.GetBlsKey())
	}
	return identity.Hash("calltree/v1/roster", parts...)
}

// newRoster gives a set of the wrong size no scheme, so that it certifies nothing.
func newRoster(digest identity.Digest, set *wire.ValidatorSet) *roster {
	r := &roster{digest: digest}
	if CheckSize(set) != nil {
		return r
	}
	r.scheme, r.seats, r.quorum = set.Scheme, set.Seats(), set.Quorum()
	for seat, validator := range set.Validators {
		r.node[seat] = validator.GetNodeKey()
		if r.scheme == wire.Scheme_SCHEME_BLS {
			r.bls[seat] = bls.ParseKey(validator.GetBlsKey())
		}
	}
	return r
}

// Seats lists the seats in a certificate's bitmap of signers.
func Seats(signers uint32) []int {
	seats := make([]int, 0, bits.OnesCount32(signers))
	for seat := range bits.Len32(signers) {
		if signers&(1<<seat) != 0 {
			seats = append(seats, seat)
		}
	}
	return seats
}

// attestation says that some seats of a roster, however few, signed a digest.
type attestation struct {
	roster    *roster
	digest    identity.Digest
	signers   uint32
	signature []byte
}

func (a attestation) key() identity.Digest {
	signers := binary.BigEndian.AppendUint32(nil, a.signers)
	return identity.Hash("calltree/v1/attestation", a.roster.digest[:], a.digest[:], signers, a.signature)
}

// quorum names some seats of a roster.
type quorum struct {
	roster  identity.Digest
	signers uint32
}

// prepared returns the sum of the keys of an attestation's signers, or nil if they can sign nothing.
func (v *Verifier) prepared(a attestation) *bls.Signers {
	q, remembered := quorum{a.roster.digest, a.signers}, v.quorums
	if a.roster.seats > fewSeats {
		remembered = v.largeQuorums
	}
	signers, known := remembered.Get(q)
	if !known {
		var keys []*bls.Key
		for _, seat := range Seats(a.signers) {
			keys = append(keys, a.roster.bls[seat])
		}
		signers = bls.Prepare(keys...)
		remembered.Add(q, signers)
	}
	return signers
}

func (a attestation) claims() []identity.Claim {
	seats := Seats(a.signers)
	if len(a.signature) != len(seats)*identity.SignatureBytes {
		return nil
	}
	claims := make([]identity.Claim, len(seats))
	for i, seat := range seats {
		signature := a.signature[i*identity.SignatureBytes:][:identity.SignatureBytes]
		claims[i] = identity.Claim{Digest: a.digest, Signature: &wire.Signature{PublicKey: a.roster.node[seat], Signature: signature}}
	}
	return claims
}

// verifyAttestations reports which attestations are true, with one batch for each scheme.
func (v *Verifier) verifyAttestations(attestations []attestation) []bool {
	verdicts := make([]bool, len(attestations))
	var (
		equations      []bls.Claim
		claims         []identity.Claim
		equationOwners []int
		claimOwners    []int
	)
	for i, a := range attestations {
		switch a.roster.scheme {
		case wire.Scheme_SCHEME_BLS:
			e := bls.Claim{Signers: v.prepared(a), Message: a.digest[:], Signature: a.signature}
			equations, equationOwners = append(equations, e), append(equationOwners, i)
		case wire.Scheme_SCHEME_ED25519:
			for _, claim := range a.claims() {
				claims, claimOwners = append(claims, claim), append(claimOwners, i)
				verdicts[i] = true
			}
		default:
		}
	}
	for n, holds := range bls.Verify(bls.Signing, equations) {
		verdicts[equationOwners[n]] = holds
	}
	for n, valid := range identity.Verify(claims) {
		verdicts[claimOwners[n]] = verdicts[claimOwners[n]] && valid
	}
	return verdicts
}
