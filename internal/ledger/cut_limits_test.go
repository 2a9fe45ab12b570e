package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// journal/limits-of-a-cut.md says why each of these fails.

// check fails unless a ledger has the key k just if it should.
func (w cutWorld) check(name string, want bool) error {
	if _, got := w.ledger(name).State()["s/k"]; got != want {
		return fmt.Errorf("%s has the write: %t", name, got)
	}
	return nil
}

func TestARootAppliesALostDecisionThatAPeerProves(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "put k 1 call c [ put k 1 ]"))
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.wantSaleDroppedBy("a")
	knownbug.Expect(t, w.check("a", true), "a has the write: false")
}

func TestALedgerThatOpensWithoutTheOnlyPeerToKnowOfItsFenceKeepsIt(t *testing.T) {
	w := newCutWorld(t, nil)
	file, _, _ := w.loseFence()
	w.accept(file, "a", "d")
	w.enact("c", expulsion("b"))
	w.linger()
	w.wantSaleDroppedBy("b")
	knownbug.Expect(t, w.check("c", false), "c has the write: true")
}

func TestACutUndoesNoRemovalThatReachedNoPeer(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.wantAnswer("a", &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice"}}}, "")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.call("x", "a", "put k 1"))
	knownbug.Expect(t, w.check("a", false), "a has the write: true")
}

// Ledger b is faulty as a whole, and a liar on c has read the secret of c's vote for it.
func TestAFaultyPeerAndOneLiarCommitNothingAfterARootsCut(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call c [ put k 1 ] add none -1"))
	w.hops("ac", "ca")
	serial, proof := w.proofOfALiar("c")
	lie := &ledgerpb.Record{Commits: []*ledgerpb.Commit{{Serial: serial, Proof: proof}}}
	w.cutBesideLiar(kept, &ledgerpb.Levelling{Standing: &ledgerpb.Standing{}}, &ledgerpb.Levelling{Unfinished: lie})
	w.linger()
	w.wantSaleDroppedBy("a")
	knownbug.Expect(t, w.check("c", false), "c has the write: true")
}

func TestAFaultyPeerBarsNoKey(t *testing.T) {
	w := newCutWorld(t, nil)
	lie := &ledgerpb.Standing{RetiredKeys: [][]byte{testbed.KeyOf("alice")}}
	w.cutBesideLiar(w.ledger("a").Checkpoint(), &ledgerpb.Levelling{Standing: lie})
	if w.submit(w.call("x", "a", "put k 1")); w.ledger("a").View().Cut.Closed {
		t.Fatal("a has not opened")
	}
	knownbug.Expect(t, w.check("a", true), "a has the write: false")
}
