package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestALatecomerOpensWithoutAFounderThatNeverRegisteredIt(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	e := w.ledger("e")
	w.restarts = true
	w.run()
	w.trustFounders("e")
	for _, name := range []string{"a", "b", "c"} {
		w.letIn(name, "e")
	}
	w.run()
	kept := e.Checkpoint()
	w.submit(w.call("sale", "e", "call b [ put k 1 ]"))
	w.hops("eb")
	file := must(e.Cut(kept, ledger.CutTerms{}))
	if w.accept(file, "a", "b"); w.enact("e", reconciled("c")) != reason.NoChange {
		t.Fatal("e does without a founder that it has heard")
	}
	if w.accept(file, "c"); !slices.Equal(e.Inspect().Cut.Awaited, []string{"d"}) || len(w.holds()) == 0 {
		t.Fatalf("e has %v, and the holds are %v", e.Inspect().Cut, w.holds())
	}
	w.enact("e", reconciled("d"))
	w.linger()
	w.expect(map[string]bool{"b": false}, "k")

	w.letIn("d", "e")
	w.accept(file, "d")
	w.submit(w.call("later", "e", "call d [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"d": true}, "k")
}

func TestAClosedLedgerTurnsDownTheQueriesThatWaitedAtItsCut(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{BlockSteps: 1000})
	a, draft := w.ledger("a"), w.joint("sale", "call b [ put k 1 ]")
	lookUp := &wire.InboxQuery{Action: &wire.InboxQuery_LookUp{LookUp: testbed.Encode(draft)}}
	crowd := new(wire.Payload)
	for i := range int64(100) {
		query := &wire.Query{Ledger: "a", Signer: "alice", ExpiresMs: w.nowMs + 600_000 - i, Inbox: lookUp}
		crowd.Queries = append(crowd.Queries, testbed.SignQuery(query))
	}
	w.block(a, crowd)
	must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
	causes := map[reason.Cause]int{}
	for _, leaf := range w.block(a, &wire.Payload{Queries: [][]byte{w.inboxQuery("bob", withdrawing(draft))}}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			causes[reason.Cause(answer.GetFault().GetCause())]++
		}
	}
	if causes[""] > 0 || causes[reason.Closed] == 0 {
		t.Error("the answers' faults are", causes)
	}
}

func TestARivalCutTakesNoBatchThatWasMeantForTheAcceptedOne(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	first := must(a.Cut(kept, ledger.CutTerms{}))
	w.accept(first, "b", "c", "d")
	w.submit(w.call("sale", "b", "call a [ put k 1 ]"))
	w.run()
	rival := must(a.Cut(kept, ledger.CutTerms{Nonce: [32]byte{1}}))
	if w.run(); !a.View().Cut.Closed {
		t.Error("a has opened on what its peers told the first cut")
	}
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Handovers: rival.Handovers, Supersedes: first.Handovers})), "b", "c", "d")
	if !slices.Contains(w.splits(), "b: event split of sale") {
		t.Errorf("the splits are %v", w.splits())
	}
}
