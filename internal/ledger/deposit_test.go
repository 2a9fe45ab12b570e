package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func bobsKey(name string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "bob", PublicKey: testbed.KeyOf(name)}}}
}

func TestACutUndoesNoExpulsionOrChangeOfKeyThatAPeerHasHeardOf(t *testing.T) {
	for _, letBack := range []bool{false, true} {
		w := newCutWorld(t, nil)
		kept := w.ledger("a").Checkpoint()
		w.enact("a", expulsion("d"))
		w.enact("a", bobsKey("new"))
		if w.run(); letBack {
			w.letIn("a", "d")
			w.run()
		}
		w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		w.submit(w.call("x", "d", "call a [ put k 1 ]"))
		w.submit(w.joint("y", "put stolen 1"))
		w.run()
		w.expect(map[string]bool{"a": letBack}, "k")
		w.expect(map[string]bool{"a": false}, "stolen")
	}
}

func TestASecondCutRevivesNoKeyThatTheFirstHasBarredOrRegained(t *testing.T) {
	for _, fromLater := range []bool{false, true} {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		kept := a.Checkpoint()
		w.enact("a", bobsKey("new"))
		later := a.Checkpoint()
		w.enact("a", bobsKey("newer"))
		w.run()
		first := must(a.Cut(kept, ledger.CutTerms{Barred: [][]byte{testbed.KeyOf("mallory")}}))
		if w.accept(first, "b", "c", "d"); fromLater {
			kept = later
		}
		w.accept(must(a.Cut(kept, ledger.CutTerms{Handovers: first.Handovers})), "b", "c", "d")
		if view := a.View(); view.Cut.Closed || view.Members["bob"] != nil || view.Members["mallory"] != nil {
			t.Errorf("from the later state: %t, and a has barred only %v", fromLater, view.Cut.Barred)
		}
	}
}

func TestADepositThatReturnsAfterTheLedgerHasOpenedIsHeededAndDepositedAgain(t *testing.T) {
	for _, letBack := range []bool{false, true} {
		w := newCutWorld(t, nil)
		a := w.ledger("a")
		kept := a.Checkpoint()
		w.enact("a", expulsion("d"))
		w.enact("a", bobsKey("new"))
		w.hops("ab")
		first := must(a.Cut(kept, ledger.CutTerms{}))
		w.accept(first, "c", "d")
		w.enact("a", expulsion("b"))
		if w.run(); a.View().Cut.Closed || a.View().Members["bob"] == nil {
			t.Fatal("a should have opened without the deposit, and has", a.Inspect().Cut)
		}
		if letBack {
			w.enact("a", expulsion("d"))
			w.letIn("a", "d")
		}
		w.accept(first, "b")
		w.letIn("a", "b")
		w.linger()
		w.submit(w.call("x", "d", "call a [ put k 1 ]"))
		w.run()
		if w.expect(map[string]bool{"a": letBack}, "k"); a.View().Members["bob"] != nil {
			t.Error("the stolen key is not barred")
		}
		w.accept(must(a.Cut(kept, ledger.CutTerms{Handovers: first.Handovers})), "b", "c", "d")
		if a.View().Members["bob"] != nil {
			t.Error("a second cut has revived the stolen key")
		}
	}
}

func TestACutUndoesNoFenceOrGuessThatAnotherLedgerHasFollowed(t *testing.T) {
	for loser, other := range map[string]string{"b": "c", "c": "b"} {
		w := newCutWorld(t, nil)
		_, _, serial, _ := w.commitUnheard()
		kept := w.ledger(loser).Checkpoint()
		w.expelRootEverywhere()
		follow := func() { w.wantAnswer("c", checked(guessOn(serial, w.statements("c", serial, "b d")...)), "") }
		if w.guessInTurn(serial); loser == "b" {
			follow()
		}
		file := must(w.ledger(loser).Cut(kept, ledger.CutTerms{}))
		w.accept(file, "a") // The root is back, and the first to send its commit.
		w.accept(file, other, "d")
		if loser == "c" {
			if cause := w.enact("c", registration(w.ledger("a").View().Validators)); cause != reason.StillFenced {
				t.Fatalf("c has no fence: %q", cause)
			}
			w.linger()
			w.linger()
			follow()
		}
		w.run()
		w.expect(map[string]bool{"b": false, "c": false}, "k")
	}
}

func checked(guess *wire.Proposal) *wire.Proposal {
	guess.GetSettlement().Evidence.Checked = true
	return guess
}
