package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// acceptOnly is accept for a ledger whose operators then confirm nothing.
func (w cutWorld) acceptOnly(file *wire.Succession, peers ...string) {
	w.t.Helper()
	for _, peer := range peers {
		w.wantAnswer(peer, testbed.Acceptance(file), "")
	}
	for range 3 {
		w.runClosed()
	}
}

func (w cutWorld) wantGrant(at, words string, want bool) {
	w.t.Helper()
	inventory := w.ledger(at).Inspect().Cut.Inventory
	if inventory == nil || slices.ContainsFunc(inventory.Grants, func(g string) bool { return strings.Contains(g, words) }) != want {
		w.t.Fatalf("%q should be listed: %t, and %s has %v", words, want, at, w.ledger(at).Inspect().Cut)
	}
}

func (w cutWorld) wantRefusal(at string, proposal *wire.Proposal, want reason.Cause) {
	w.t.Helper()
	if got := w.enactOnly(at, proposal); got != want || !w.ledger(at).View().Cut.Unconfirmed {
		w.t.Fatalf("%s answers %q, and not %q", at, got, want)
	}
}

func (w cutWorld) wantWrite(at string, want bool) {
	w.t.Helper()
	if err := w.check(at, want); err != nil {
		w.t.Fatal(err)
	}
}

func (w cutWorld) tell(to, from string, batch *ledgerpb.Batch, steps ...*ledgerpb.Levelling) {
	for _, step := range steps {
		batch.Levelling = append(batch.Levelling, testbed.Encode(step))
	}
	l := w.ledger(to)
	batch.Version = limits.Version
	w.block(l, &wire.Payload{})
	w.block(l, &wire.Payload{Deliveries: []*wire.Delivery{l.Forged(from, [][]byte{testbed.Encode(batch)})}})
}

func TestACutUndoesNoRemovalThatReachedNoPeer(t *testing.T) {
	w := newCutWorld(t, nil)
	a, kept := w.ledger("a"), w.ledger("a").Checkpoint()
	removal := func() *wire.Proposal {
		return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice"}}}
	}
	w.wantAnswer("a", removal(), "")
	w.acceptOnly(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.call("x", "a", "put k 1"), w.call("y", "a", "put j 1"))
	w.submit(w.call("z", "b", "call a [ put k 1 ]"))
	if w.runClosed(); w.statusOf("x") != nil {
		t.Error("a has answered a query")
	}
	w.wantWrite("a", false)

	w.wantGrant("a", "member alice", true)
	stale := a.Reopening()
	w.wantAnswer("a", removal(), "")
	w.wantGrant("a", "member alice", false)
	w.wantRefusal("a", stale, reason.OtherInventory)
	w.run()
	if w.submit(w.call("x", "a", "put k 1")); a.View().Cut.Closed {
		t.Error("a has not opened")
	}
	w.wantWrite("a", false)
}

func TestEveryKindOfChangeVoidsAReopening(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	w.acceptOnly(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	next := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: 2}, Height: 1000}
	changing := &wire.Member{Name: "alice", PublicKey: testbed.KeyOf("renewed"), OldKey: testbed.KeyOf("alice")}
	for _, change := range []*wire.Proposal{
		bobsRole(true), bobsKey("other"), {Change: &wire.Proposal_Member{Member: changing}},
		{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice", PublicKey: changing.PublicKey}}},
		observation(testbed.Validator("observer")), rotation(0, testbed.Validator("newcomer")), expulsion("d"),
		{Change: &wire.Proposal_Limits{Limits: &wire.Limits{Trees: 5}}}, {Change: &wire.Proposal_Activation{Activation: next}},
	} {
		stale := a.Reopening()
		w.wantAnswer("a", change, "")
		w.wantRefusal("a", stale, reason.OtherInventory)
	}
}

func TestACutLosesNoRotationThatWasWaiting(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.enactAtA(rotation(0, testbed.Validator("newcomer")))
	if w.acceptOnly(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d"); !a.View().Cut.Closed {
		t.Fatal("a has opened, and nobody has confirmed that the leaver keeps its seat")
	}
	w.wantGrant("a", "seat 0 of a-0", true)
	w.wantGrant("a", "newcomer", false)
	w.wantAnswer("a", rotation(0, testbed.Validator("newcomer")), "")
	w.wantGrant("a", "the seat promised to newcomer", true)
	if w.run(); a.View().Cut.Closed || a.View().Rotation == nil {
		t.Errorf("a has %v, and %v", a.View().Cut, a.View().Rotation)
	}
}

func TestALedgerIsReopenedOnlyOnceEveryPeerHasAnsweredAndOnlyAfterItsOwnCut(t *testing.T) {
	w := newCutWorld(t, nil)
	a, kept := w.ledger("a"), w.ledger("a").Checkpoint()
	first := must(a.Cut(kept, ledger.CutTerms{}))
	w.acceptOnly(first, "b", "c", "d")
	reopening := a.Reopening()
	decree := a.Decree(reopening)
	w.run()
	second := must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
	if w.acceptOnly(second, "b", "c"); a.Reopening() != nil || !slices.Equal(a.Inspect().Cut.Awaited, []string{"d"}) {
		t.Fatal("a has", a.Inspect().Cut)
	}
	w.wantRefusal("a", reopening, reason.Unanswered)
	w.acceptOnly(second, "d")
	if w.block(a, &wire.Payload{Decrees: [][]byte{decree}}); !a.View().Cut.Unconfirmed {
		t.Error("the approvals for one cut have reopened a after the next")
	}
}

func TestAHeldTreeCommitsOnlyOnceItIsConfirmed(t *testing.T) {
	for _, rootToo := range []bool{false, true} {
		w := newCutWorld(t, nil)
		a, b := w.ledger("a"), w.ledger("b")
		w.sell("c")
		file := must(b.Cut(b.Checkpoint(), ledger.CutTerms{}))
		if rootToo {
			w.acceptOnly(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
		}
		w.acceptOnly(file, "a", "c", "d")
		w.wantWrite("b", false)
		if held := b.Inspect().Cut.Inventory.GetHeld(); len(held) != 1 || !strings.Contains(held[0], "of a, call sale of alice") {
			t.Fatal("b lists", held)
		}
		w.linger()
		if w.expect(map[string]bool{"b": true, "c": true}, "k"); !w.statusOf("sale").Applied {
			t.Error("the root says", w.statusOf("sale"))
		}
	}
}

func TestAFaultyRootCommitsNoHeldTreeWithItsStanding(t *testing.T) {
	for way := range 2 {
		w := newCutWorld(t, nil)
		b := w.ledger("b")
		w.sell("c")
		serial := b.Holds("", "a")[0].Serial
		must(b.Cut(b.Checkpoint(), ledger.CutTerms{}))
		standing := &ledgerpb.Levelling{Standing: &ledgerpb.Standing{}}
		if commit := (&ledgerpb.Commit{Serial: serial, Counted: 1, Signers: []string{"alice"}, Id: "sale"}); way == 0 {
			w.tell("b", "a", new(ledgerpb.Batch), standing,
				&ledgerpb.Levelling{Sent: &ledgerpb.Record{Commits: []*ledgerpb.Commit{commit}}})
		} else {
			w.tell("b", "a", &ledgerpb.Batch{Commits: []uint64{serial}, Counted: []uint32{1}}, standing)
		}
		w.wantWrite("b", false)
	}
}

func TestACommitThatAFenceHeldUpWaitsForTheReopening(t *testing.T) {
	w := newCutWorld(t, nil)
	a, c := w.ledger("a"), w.ledger("c")
	undecided, _ := w.holdSaleAtC()
	clear(w.cut)
	ofHolder, ofRoot := must(c.Cut(c.Checkpoint(), ledger.CutTerms{})), must(a.Cut(undecided, ledger.CutTerms{}))
	w.acceptOnly(ofRoot, "b", "c", "d")
	w.acceptOnly(ofHolder, "a", "b", "d")
	w.wantWrite("c", false)
	w.linger()
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

func TestALedgerThatOpensWithoutTheOnlyPeerToKnowOfItsFenceKeepsIt(t *testing.T) {
	w := newCutWorld(t, nil)
	c := w.ledger("c")
	file, _, _ := w.loseFence()
	w.acceptOnly(file, "a", "d")
	w.wantAnswer("c", expulsion("b"), "")
	w.runClosed()
	w.wantGrant("c", "ledger a", false) // On d's word.
	w.wantAnswer("c", registration(w.ledger("a").View().Validators), "")
	unguessed := c.Reopening()
	unguessed.GetReopening().Guess = false
	w.wantRefusal("c", unguessed, reason.UnheardGuess)

	if w.wantAnswer("c", expulsion("a"), ""); c.Reopening().GetReopening().Guess {
		t.Fatal("the tree stays in doubt, and yet c asks for a guess")
	}
	if w.linger(); c.View().Cut.Closed {
		t.Fatal("c has not opened")
	}
	w.letIn("c", "b")
	if w.accept(file, "b"); c.View().Peers["a"].Fences != 1 {
		t.Error("c has not got its fence back")
	}
	w.wantWrite("c", false)
}

func TestAFaultyPeerBarsNoKeyAndExpelsNoLedger(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
	lie := &ledgerpb.Standing{RetiredKeys: [][]byte{testbed.KeyOf("alice")}, Expelled: []*ledgerpb.ExpelledPeer{{Ledger: "c"}}}
	w.tell("a", "b", new(ledgerpb.Batch), &ledgerpb.Levelling{Standing: lie}, &ledgerpb.Levelling{Done: &ledgerpb.Done{}})
	w.acceptOnly(file, "c", "d")
	w.wantGrant("a", "member alice", false)
	w.wantGrant("a", "ledger c", false)
	if state := a.Inspect().Cut; state.Barred[0].Peer != "b" || state.Adopted[0].Peer != "b" {
		t.Fatal("a does not say on whose word:", state)
	}
	again := &wire.Member{Name: "alice", PublicKey: lie.RetiredKeys[0]}
	w.wantAnswer("a", &wire.Proposal{Change: &wire.Proposal_Member{Member: again}}, "")
	w.letIn("a", "c")
	w.run()
	w.submit(w.call("x", "a", "put k 1 call c [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"a": true, "c": true}, "k")
}

// The ledger is cut before its first block, so it has no key with which to check a deposit.
func TestAFaultyPeersCountOfCutsIsShownAndCanBeOverruled(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.ledgers = w.ledgers[:4]
	c := w.ledger("c")
	file := must(c.Cut(c.Checkpoint(), ledger.CutTerms{}))
	deposit := &ledgerpb.Deposit{Version: 1, Accepted: []*ledgerpb.ExpelledPeer{{Ledger: "a", Cuts: 9}}}
	standing := &ledgerpb.Levelling{Standing: &ledgerpb.Standing{Deposit: deposit}}
	w.tell("c", "d", new(ledgerpb.Batch), standing, &ledgerpb.Levelling{Done: &ledgerpb.Done{}})
	w.acceptOnly(file, "a", "b")
	if said := fmt.Sprint(c.Inspect().Cut.Revoked); !strings.Contains(said, "the validators of a from before its cut 9") {
		t.Fatal("c says", said)
	}
	w.wantAnswer("c", expulsion("a"), "")
	w.letIn("c", "a")
	w.run()
	_, _, serial, receipt := w.commitUnheard()
	w.wantAnswer("c", expulsion("a"), "")
	w.wantAnswer("c", commitBy(serial, receipt), "")
	w.wantWrite("c", true)
}

func TestNoCutClaimsToBeWhole(t *testing.T) {
	a := newCutWorld(t, nil).ledger("a")
	file := must(a.DraftCut(ledger.CutTerms{}))
	header := cut.Of(file)
	if header.Cut.Whole {
		t.Fatal("the draft does")
	}
	header.Cut.Whole = true
	cut.Certificate(file).Header = testbed.Encode(header)
	_, unsigned := cut.Open(a.Config.Verifier, testbed.Consortium, a.Config.Ledger.Validators, file)
	_, unentered := a.EnterCut(file)
	for _, err := range []error{unsigned, unentered} {
		if !strings.Contains(fmt.Sprint(err), "cannot know") {
			t.Error("a cut that does gets", err)
		}
	}
}

func TestObserversAndNewcomersFromBeforeACutAreShutOutUntilItIsConfirmed(t *testing.T) {
	w := newCutWorld(t, nil)
	a, observer, newcomer := w.ledger("a"), testbed.Validator("observer"), testbed.Validator("newcomer")
	w.enactAtA(observation(observer), rotation(0, newcomer))
	want := func(shutOut bool) {
		t.Helper()
		view := a.View()
		if view.ShutsOut(observer.NodeKey) != shutOut || view.ShutsOut(newcomer.NodeKey) != shutOut ||
			view.ShutsOut(view.Validators.Validators[0].NodeKey) {
			t.Errorf("the two should be shut out: %t, with %v", shutOut, view.Cut)
		}
	}
	w.acceptOnly(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	want(true)
	w.run()
	want(false)
}
