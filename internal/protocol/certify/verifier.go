package certify

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/bls"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// How much a Verifier remembers.
const (
	rememberedRosters = 512
	rememberedQuorums = 1024 // of 17 KiB each. A set has 21 quorums of five, so this serves 48 ledgers.
	// A set of more than fewSeats has too many quorums to remember: 715 at 13 seats, and 44 million at 31. The latest of those
	// are kept apart, so that they do not push out the quorums of small sets, which all come again.
	fewSeats               = 9
	rememberedLargeQuorums = 512
	rememberedCertificates = 4096
	rememberedSignatures   = 28_000
)

// Claim says that a quorum of a set signed a certificate's header.
type Claim struct {
	Set         *wire.ValidatorSet
	Certificate *wire.Certificate
}

// Verifier checks certificates and signatures, and remembers its verdicts, so that one process checks nothing twice.
// What it remembers never changes a verdict. It is safe for concurrent use.
type Verifier struct {
	rosters               *lru.Cache[identity.Digest, *roster]
	quorums, largeQuorums *lru.Cache[quorum, *bls.Signers]
	attestations          *memo[attestation]
	signatures            *memo[identity.Claim]

	certificateWork, signatureWork meter
}

// NewVerifier returns a Verifier that remembers nothing yet.
func NewVerifier() *Verifier {
	v := new(Verifier)
	v.rosters, _ = lru.New[identity.Digest, *roster](rememberedRosters) // fails only for a size below 1
	v.quorums, _ = lru.New[quorum, *bls.Signers](rememberedQuorums)
	v.largeQuorums, _ = lru.New[quorum, *bls.Signers](rememberedLargeQuorums)
	v.attestations = newMemo(rememberedCertificates, attestation.key, metered(&v.certificateWork, v.verifyAttestations))
	v.signatures = newMemo(rememberedSignatures, claimKey, metered(&v.signatureWork, identity.Verify))
	return v
}

func claimKey(claim identity.Claim) identity.Digest {
	return identity.Hash("", claim.Digest[:], claim.Signature.GetPublicKey(), claim.Signature.GetSignature())
}

func (v *Verifier) roster(set *wire.ValidatorSet) *roster {
	digest := rosterDigest(set)
	r, known := v.rosters.Get(digest)
	if !known {
		r = newRoster(digest, set)
		v.rosters.Add(digest, r)
	}
	return r
}

// Certificates reports which claims are true. The caller checks the headers' fields, and trusts the sets.
func (v *Verifier) Certificates(claims []Claim) []bool {
	attestations := make([]attestation, 0, len(claims))
	owners := make([]int, 0, len(claims))
	for i, claim := range claims {
		c := claim.Certificate
		if signers := c.GetSigners(); claim.Set.IsQuorum(signers) {
			attestations = append(attestations, attestation{v.roster(claim.Set), HeaderDigest(c.Header), signers, c.Signature})
			owners = append(owners, i)
		}
	}
	verdicts := make([]bool, len(claims))
	for n, verdict := range v.attestations.verdicts(attestations) {
		verdicts[owners[n]] = verdict
	}
	return verdicts
}

// Signatures is identity.Verify with a memory.
func (v *Verifier) Signatures(claims []identity.Claim) []bool {
	return v.signatures.verdicts(claims)
}

// Validator refuses a validator whose name or keys are malformed, or who has not proved that it holds its BLS key.
func (v *Verifier) Validator(validator *wire.Validator) error {
	if err := request.CheckName("validator", validator.GetName()); err != nil {
		return err
	}
	if err := checkKeys(validator); err != nil {
		return fmt.Errorf("validator %s: %w", validator.Name, err)
	}
	return nil
}

func checkKeys(validator *wire.Validator) error {
	if len(validator.NodeKey) != ed25519.PublicKeySize {
		return errors.New("its node key is not Ed25519")
	}
	if err := identity.CheckKey(validator.NodeKey); err != nil {
		return err
	}
	key := bls.ParseKey(validator.BlsKey)
	if key == nil {
		return errors.New("its BLS key is not a valid point")
	}
	proof := bls.Claim{Signers: bls.Prepare(key), Message: Possessed(validator), Signature: validator.BlsPossession}
	if !bls.Verify(bls.Possession, []bls.Claim{proof})[0] {
		return errors.New("its proof of possession does not match its keys")
	}
	return nil
}

// Work is how many checks were made, not counting those remembered, and how long they took.
type Work struct {
	Checks uint64
	Time   time.Duration
}

// Work returns the work done so far on certificates with their shares, and on single signatures.
func (v *Verifier) Work() (certificates, signatures Work) {
	return v.certificateWork.read(), v.signatureWork.read()
}

type meter struct {
	checks      atomic.Uint64
	nanoseconds atomic.Int64
}

func (m *meter) read() Work {
	return Work{Checks: m.checks.Load(), Time: time.Duration(m.nanoseconds.Load())}
}

func metered[T any](m *meter, verify func([]T) []bool) func([]T) []bool {
	return func(items []T) []bool {
		start := time.Now()
		verdicts := verify(items)
		m.checks.Add(uint64(len(items)))
		m.nanoseconds.Add(int64(time.Since(start)))
		return verdicts
	}
}
