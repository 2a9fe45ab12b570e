package receipt

import (
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// OpenAcknowledgements returns the heads of other ledgers' streams to a root that their newest known validators have certified.
// It checks them as one batch, and passes over any that fail, since the root's validators hand them on unchecked.
func (t *Trust) OpenAcknowledgements(root string, acknowledgements []*wire.Acknowledgement) (heads []Statement) {
	excerpts := make([]*wire.Excerpt, len(acknowledgements))
	var claims []certify.Claim
	for i, a := range acknowledgements {
		excerpts[i] = &wire.Excerpt{Certificate: a.Certificate, Proofs: []*wire.Proof{a.Head}}
		claims = append(claims, t.claims(a.Ledger, excerpts[i:i+1])...)
	}
	if len(claims) > 1 {
		t.verifier.Certificates(claims) // The verifier remembers its verdicts.
	}
	for i, a := range acknowledgements {
		// With no anchor, a block of an epoch that has ended does not open, unless it is the handover itself.
		if opened, err := t.Open(a.Ledger, excerpts[i]); err == nil && opened[0].GetStreamHead().GetDestination() == root {
			heads = append(heads, opened[0])
		}
	}
	return heads
}
