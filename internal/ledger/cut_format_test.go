package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestALedgerOfFormat5JudgesACutAsItsReleaseDid(t *testing.T) {
	for want, w := range map[string]cutWorld{"the cut is malformed": newCutWorldOfFormatFive(t, nil), "": newCutWorld(t, nil)} {
		a := w.ledger("a")
		last := testbed.Encode(w.block(a, &wire.Payload{}).Header)
		file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{Uncertified: [][]byte{last}}))
		w.wantAnswer("b", &wire.Proposal{Change: &wire.Proposal_Cut{Cut: testbed.Encode(file)}}, want)
	}
}
