package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// The true block commits a deal and ends the epoch. The cut's signers lack its certificate.
func TestACutKeepsTheDealsOfAHandoverAndNotTheHandover(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.flow("a", "b")
	lost, kept := w.ledger("a"), must(w.ledger("a").Twin())
	set := lost.View().Validators
	change := &wire.Proposal{Change: &wire.Proposal_Successors{Successors: set.Successors(wire.Scheme_SCHEME_BLS)}}
	payload := &wire.Payload{Deliveries: lost.Undelivered(w.ledgers), Decrees: [][]byte{lost.Decree(change)}}
	if w.block(lost, payload).Header.Next == nil || w.outcomes["sale"].GetStatus() != wire.Status_STATUS_COMMITTED {
		t.Fatal("the block did not do both:", w.log)
	}
	result := must(kept.RunBeforeCut(ledger.Decode(testbed.Consortium, "a", testbed.Encode(payload), testbed.Verifier{})))
	if result.Seal(); result.Header.Next != nil {
		t.Fatal("the kept block ends the epoch")
	}
	w.ledgers[0] = kept
	w.accept(must(kept.Cut(kept.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	w.expect(map[string]bool{"a": true, "b": true}, "k")
	if o := w.statusOf("sale"); !o.Applied {
		t.Errorf("the root says %v", o)
	}
}
