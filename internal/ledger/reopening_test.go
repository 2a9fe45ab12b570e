package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestOneProposalOpensEachOfTwoLedgersThatAreCutTogether(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.run()
	a, e := w.ledger("a"), w.ledger("e")
	kept := a.Checkpoint()
	w.letIn("a", "e")
	w.trustFounders("e")
	w.run()
	ofA, ofE := must(a.Cut(kept, ledger.CutTerms{})), must(e.Cut(e.Checkpoint(), ledger.CutTerms{}))
	w.accept(ofA, "b", "c", "d")
	if peers := e.Inspect().Peers; !peers[0].HeardBefore || peers[1].HeardBefore {
		t.Errorf("e should show that only a had registered it, and shows %v", peers)
	}
	together := func(parts ...*wire.Proposal) *wire.Proposal {
		changes := &wire.Proposal_Changes{Changes: &wire.Changes{Parts: parts}}
		return &wire.Proposal{ExpiresMs: w.nowMs + 60_000, Epoch: 1, Change: changes}
	}
	unsigned := &wire.Succession{Handovers: []*wire.Certificate{{Header: []byte{1}}}}
	if cause := w.enact("a", together(registration(e.View().Validators), testbed.Acceptance(unsigned))); cause != reason.BadCut ||
		a.View().Peers["e"] != nil {
		t.Fatalf("a proposal with a false cut gives %q, and leaves %v", cause, a.Inspect().Peers)
	}
	w.wantAnswer("a", together(registration(e.View().Validators), testbed.Acceptance(ofE)), "")
	w.wantAnswer("e", together(reconciled("b"), reconciled("c"), reconciled("d"), testbed.Acceptance(ofA)), "")
	w.run()
	w.submit(w.call("sale", "a", "put k 1 call e [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"a": true, "e": true}, "k")
}

func TestAPeerOfFormatFiveAcceptsJustTheCutsThatItsReleaseCanRead(t *testing.T) {
	for _, site := range []string{"", "north"} {
		w := newCutWorldOfFormatFive(t, nil)
		a := w.ledger("a")
		next := slices.Clone(a.View().Validators.Validators)
		next[3] = testbed.Validator("newcomer")
		file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{Next: next, Sites: []*wire.Placement{{Validator: "newcomer", Site: site}}}))
		readable := released.Check(5, cut.Certificate(file).Header, &wire.Header{}) == nil
		if cause := w.enact("b", testbed.Acceptance(file)); readable != (cause == "") || readable != (site == "") {
			t.Errorf("with the site %q, the cut is readable: %t, and b answers %q", site, readable, cause)
		}
	}
}
