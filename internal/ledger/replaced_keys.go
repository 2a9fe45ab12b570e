package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// A peer's cut usually follows from the validators that are known here. One that comes by another way may have been signed by
// keys that have since lost their seats. If this ledger has seen the peer go on without that cut, it therefore counts only the
// signatures of the validators that it knows, and needs enough that one must be honest.

// hasGoneOnWithout reports whether the peer has certified its way to its present validators, or a block of theirs, with fewer
// cuts than one that is said to come before them.
func (p *peer) hasGoneOnWithout(cut *wire.Header) bool {
	return slices.ContainsFunc(append(slices.Clip(p.Handovers), p.Latest), func(certificate *wire.Certificate) bool {
		header, _ := anchor.Decode(certificate.GetHeader()) // This ledger has checked it.
		return certificate != nil && header.Cuts < cut.Cut.Number && max(header.Epoch, header.Next.GetEpoch()) == p.Validators.Epoch
	})
}

// hasMovedOnSinceCut reports whether the peer's validators are later ones than its last accepted cut gave it.
func (p *peer) hasMovedOnSinceCut() bool {
	return len(p.Handovers) > 0 || proto.Equal(p.fates.Admitted, p.Validators)
}

// isSignedByKnown reports whether enough of a set's node keys have signed a cut, from whichever seats.
func (l *cuts) isSignedByKnown(known *wire.ValidatorSet, cut *wire.Certificate) bool {
	signers := len(certify.Seats(cut.Signers))
	if signers == 0 || len(cut.Signature) < signers {
		return false
	}
	digest, signed := certify.CutDigest(cut.Header), 0
	for _, v := range known.Validators {
		var claims []identity.Claim
		for signature := range slices.Chunk(cut.Signature, len(cut.Signature)/signers) {
			claims = append(claims, identity.Claim{Digest: digest, Signature: &wire.Signature{PublicKey: v.NodeKey, Signature: signature}})
		}
		if slices.Contains(l.config.Verifier.Signatures(claims), true) {
			signed++
		}
	}
	return signed >= known.Witnesses()
}
