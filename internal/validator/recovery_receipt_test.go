package validator_test

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// Only the logs have the blocks of a second history, as when a witness stops a ledger before it signs what it has ordered.
// Receipts of the first history have the same heights.
func TestAReceiptOfALostBlockMakesNoFolderLookDamaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.runCalls(up, 1)
	putBack, count := c.takeImages(up...), c.count
	c.runCalls(up, 20)
	var request validator.Recovery
	past, err := archive.Open(up[0].archiveDir(), 0, 0)
	c.must(err)
	c.must(errors.Join(past.ReadLocal(1, func(block *nodepb.Archived) bool {
		shown := validator.Evidence{Holder: "a receipt", Certificate: proto.CloneOf(block.Certificate)}
		request.Evidence = append(request.Evidence, shown)
		return true
	}), past.Close()))
	putBack()
	var parts []func()
	for _, v := range up {
		parts, v.LogBytes = append(parts, c.copyPart(v, "state"), c.copyPart(v, "archive")), 0
	}
	c.count = count
	c.changeClient()
	c.runCalls(up, 1)
	for _, putBack := range parts {
		putBack()
	}
	c.loseFarewells(up...)
	c.wantHistories(request, up...)

	// The header of an empty block has no mark of its payload.
	c.watchdog.Reset(patience)
	signers := certifytest.Committee{Set: up[0].Ledger.GetValidators()}
	for _, v := range c.seats {
		signers.Keys = append(signers.Keys, v.Keys)
	}
	for i, shown := range request.Evidence {
		header, err := anchor.Decode(shown.Certificate.Header)
		c.must(err)
		header.StateDigest = slices.Delete(slices.Clone(header.StateDigest), sha256.Size, len(header.StateDigest)-1)
		encoded, err := proto.Marshal(header.Header)
		c.must(err)
		request.Evidence[i].Certificate = signers.Certify(encoded)
	}
	c.wantHistories(request, up...)
}
