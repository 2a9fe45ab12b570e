package validator_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// Three survivors have logged the block that ends an epoch, and only lost seats have its certificate.
func TestACutKeepsTheBlockOfAHandoverWhoseCertificateIsLost(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.seats[:seven.Quorum]
		for _, v := range up {
			v.LogBytes = 0
		}
		c.start(up...)
		c.add(0)
		c.checkpointed(up...)
		c.stopTogether(up...)
		var putBack []func()
		for _, v := range up[:3] {
			putBack = append(putBack, c.copyPart(v, "state"), c.copyPart(v, "archive"))
		}
		c.start(up...)
		c.add(0)
		set, other := c.client.Trust().Validators("main"), wire.Scheme_SCHEME_BLS
		if set.Scheme == other {
			other = wire.Scheme_SCHEME_ED25519
		}
		c.decide(&wire.Proposal{Change: &wire.Proposal_Successors{Successors: set.Successors(other)}})
		confirmed := c.count
		c.add(0) // The client follows the handover.
		certificate := c.client.Trust().Handovers("main")[0]
		handover, err := anchor.Decode(certificate.Header)
		c.must(err)
		c.stopTogether(up...)
		c.loseFarewells(up...)
		c.empty(c.seats[3:]...)
		for _, part := range putBack {
			part()
		}

		request := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut()}
		c.wantCut(1, validator.Awaiting, request, up[:3]...)
		certified := request
		certified.Evidence = []validator.Evidence{{Holder: "a seat that has come back", Certificate: certificate}}
		found := c.wantFate(validator.Awaiting, request, up[0])
		if found.Height != handover.Height || found.Draft.Cut.KeptEpoch != 0 || found.Draft.Epoch != 0 {
			c.t.Fatalf("the handover is block %d, and the cut keeps up to %d: %v", handover.Height, found.Height, found.Draft.Cut)
		}
		c.wantRefused("draft another", certified, up[3])
		c.wantCut(0, validator.Entering, request, up[3])
		c.wantCut(0, validator.Entering, certified, up[4], up[0], up[1], up[2])
		if count := c.countOf(up[4]); count != confirmed {
			c.t.Errorf("the count is %d, not %d", count, confirmed)
		}
		c.start(up...)
		c.ready(up...)
	})
}
