package recovery

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestTheFirstBlockThatACutLostIsNotTakenForTheCut(t *testing.T) {
	ledgers, err := testbed.New(testbed.Config{Members: []string{"alice"}, Ledgers: []testbed.LedgerConfig{{Name: "a"}}})
	if err != nil {
		t.Fatal(err)
	}
	set := ledgers[0].View().Validators
	l := lineage{consortium: make([]byte, 32), verifier: certify.NewVerifier(), sets: []*wire.ValidatorSet{set}}
	for number := range uint32(2) { // The second cut goes back to the same state, and so loses the first one's block.
		header := &wire.Header{Version: limits.Version, Consortium: l.consortium, Ledger: "a", Height: 5, Epoch: set.Epoch}
		set = set.Successors(set.Scheme)
		header.Next, header.Cut = set, &wire.Cut{Number: number + 1}
		l.extend(&wire.Certificate{Header: testbed.Encode(header)})
	}
	if _, err := l.open(l.handovers[1], 5); err != nil {
		t.Error(err)
	}
	if _, err := l.open(l.handovers[0], 5); err == nil {
		t.Error("the lost block counts as the ledger's")
	}
}
