package ledger_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// hops delivers along some links, such as "ab".
func (w cutWorld) hops(links ...string) {
	for _, link := range links {
		w.flow(link[:1], link[1:])
	}
}

// sell commits a deal of a's on one ledger, and leaves it in doubt on b.
func (w cutWorld) sell(told string) {
	w.submit(w.call("sale", "a", "start b [ put k 1 ] start "+told+" [ put k 1 ]"))
	w.hops("ab", "a"+told, "ba", told+"a", "a"+told)
}

// linger runs for long enough that every holder asks again.
func (w cutWorld) linger() {
	for range 8 {
		w.run()
	}
}

func (w cutWorld) letIn(at, peer string) {
	w.t.Helper()
	if cause := w.enact(at, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: w.ledger(peer).View().Validators}}); cause != "" {
		w.t.Fatalf("%s has not let %s in: %s", at, peer, cause)
	}
}

func (w cutWorld) wantDoubt(unheard ...string) {
	w.t.Helper()
	if root := w.ledger("b").Inspect().Peers[0]; root.Doubted != 1 || !slices.Equal(root.Unheard, unheard) {
		w.t.Fatalf("b should be in doubt for want of %v, and has %v", unheard, root)
	}
}

func (w cutWorld) wantSaleDroppedBy(want ...string) {
	w.t.Helper()
	if o := w.statusOf("sale"); !slices.Equal(slices.Sorted(slices.Values(o.GetDroppedBy())), want) {
		w.t.Errorf("%v lack the deal, and the root says %v", want, o)
	}
}

func TestARootStaysClosedForALedgerThatItsCutHasForgotten(t *testing.T) {
	for _, forgotten := range []string{"c", "e"} {
		w := cutWorld{newWorld(t, "", nil)}
		w.restarts = true
		w.run()
		if w.enact("a", expulsion("c")); forgotten == "e" {
			w.letIn("a", "c")
			w.letIn("b", "e")
			w.trustFounders("e")
		}
		a := w.ledger("a")
		kept := a.Checkpoint()
		w.letIn("a", forgotten)
		w.run()
		w.sell(forgotten)
		w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d", "e")
		if state := a.Inspect().Cut; !slices.Equal(state.Awaited, []string{forgotten}) {
			t.Fatalf("without %s, a has %v", forgotten, state)
		}
		w.letIn("a", forgotten)
		w.linger()
		w.expect(map[string]bool{"b": true, forgotten: true}, "k")
	}
}

func TestAHolderStaysInDoubtWhileItsRootHasNotHeardAParticipant(t *testing.T) {
	for _, returns := range []bool{true, false} {
		w := newCutWorld(t, nil)
		w.submit(w.call("sale", "a", "start b [ put k 1 ] start c [ put k 1 ]"))
		kept := w.ledger("a").Checkpoint()
		w.hops("ab", "ac", "ba", "ca", "ac")
		file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
		w.accept(file, "b", "d")
		w.enact("a", expulsion("c"))
		w.linger()
		w.wantDoubt("c")
		w.enact("b", expulsion("c"))
		w.linger()
		if w.wantDoubt("c"); returns {
			w.accept(file, "c")
			w.letIn("a", "c")
		} else {
			serial := w.ledger("b").Holds("", "a")[0].Serial
			w.expelRootEverywhere()
			w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "a d")...), "")
		}
		w.linger()
		w.expect(map[string]bool{"b": returns}, "k")
	}
}

func TestAHolderFollowsACommitWhoseRecordHasExpired(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	kept := w.ledger("a").Checkpoint()
	w.sell("c")
	for id := range 20 {
		w.nowMs += 1000
		w.submit(w.call(strconv.Itoa(id), "a", "call c [ claim ]"))
		w.hops("ac", "ca", "ac", "ca")
	}
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.linger()
	w.expect(map[string]bool{"b": true, "c": true}, "k")
	w.wantSaleDroppedBy("a")
}

func TestAHolderThatWasCutFollowsACommitThatHadFinished(t *testing.T) {
	w := newCutWorld(t, nil)
	root := w.ledger("a").Checkpoint()
	w.sell("c")
	holder := w.ledger("b").Checkpoint()
	w.run()
	w.submit(w.call("later", "a", "call c [ claim ]"))
	w.run()
	ofRoot, ofHolder := must(w.ledger("a").Cut(root, ledger.CutTerms{})), must(w.ledger("b").Cut(holder, ledger.CutTerms{}))
	w.accept(ofRoot, "b", "c", "d")
	w.accept(ofHolder, "a", "c", "d")
	w.expect(map[string]bool{"b": true, "c": true}, "k")
	w.wantSaleDroppedBy("a")
}

func TestAHolderFollowsALongProof(t *testing.T) {
	config, steps := testbed.Config{Members: []string{"alice"}}, ""
	for letter := 'a'; letter <= 't'; letter++ {
		name := string(letter)
		if letter > 'c' {
			name += strings.Repeat("x", 62)
		}
		if letter > 'a' {
			steps += " start " + name + " [ put k 1 ]"
		}
		config.Ledgers = append(config.Ledgers,
			testbed.LedgerConfig{Name: name, Seats: 4, Contracts: []contract.Definition{{Name: "s", Version: 1, Program: script{1}}}})
	}
	w := cutWorld{newWorld(t, "", nil)}
	w.ledgers = must(testbed.New(config))
	a := w.ledger("a")
	w.block(a, &wire.Payload{})
	kept := a.Checkpoint()
	w.submit(w.call("sale", "a", steps))
	var peers []string
	for _, l := range w.ledgers[1:] {
		w.flow("a", l.Name)
		w.flow(l.Name, "a")
		peers = append(peers, l.Name)
	}
	w.flow("a", "c")
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), peers...)
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

func TestASplitNamesEveryLedgerThatLacksIt(t *testing.T) {
	for _, order := range []string{"ab", "ba", "together"} {
		for _, third := range []string{" start c [ put k 1 ]", ""} {
			if order == "together" && third == "" {
				continue // Nobody would have the deal.
			}
			t.Run(order+third, func(t *testing.T) {
				w := newCutWorld(t, nil)
				kept := map[rune]testbed.Checkpoint{'a': w.ledger("a").Checkpoint(), 'b': w.ledger("b").Checkpoint()}
				call := w.call("sale", "a", "start b [ put k 1 ]"+third)
				w.submit(call)
				w.run()
				var files []*wire.Succession
				for _, name := range strings.Replace(order, "together", "ab", 1) {
					if files = append(files, must(w.ledger(string(name)).Cut(kept[name], ledger.CutTerms{}))); order != "together" {
						w.acceptEverywhere(files)
					}
				}
				w.acceptEverywhere(files)
				w.wantSaleDroppedBy("a", "b")
				w.submit(call)
				w.run()
				w.expect(map[string]bool{"b": false}, "k")
			})
		}
	}
}

// acceptEverywhere offers some cuts to every ledger, and so to some that have them.
func (w cutWorld) acceptEverywhere(files []*wire.Succession) {
	for _, l := range w.ledgers {
		for _, file := range files {
			w.enact(l.Name, testbed.Acceptance(file))
		}
	}
	w.run()
}

func TestALedgerOpensOnlyOnceTheRootKnowsWhatItHasDropped(t *testing.T) {
	w := newCutWorld(t, nil)
	b := w.ledger("b")
	kept := b.Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	file := must(b.Cut(kept, ledger.CutTerms{}))
	w.accept(file, "c", "d")
	w.enact("a", testbed.Acceptance(file))
	for n := 0; n < 10 && b.View().Cut.Closed; n++ {
		w.hops("ba", "ab")
	}
	if w.wantSaleDroppedBy("b"); b.View().Cut.Closed {
		t.Error("b has not opened")
	}
}

func TestAPeerHearsOnlyTheCutThatItHasAccepted(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	first := must(a.Cut(kept, ledger.CutTerms{}))
	rival := must(a.Cut(kept, ledger.CutTerms{Nonce: [32]byte{1}}))
	if w.accept(first, "b", "c", "d"); !a.View().Cut.Closed {
		t.Fatal("a has opened by a cut that nobody has accepted")
	}
	third := must(a.Cut(a.Checkpoint(), ledger.CutTerms{Handovers: rival.Handovers, Supersedes: first.Handovers}))
	if w.accept(third, "b", "c", "d"); a.View().Cut.Closed {
		t.Error("a has not opened by the cut that supersedes both")
	}
}

func TestTheDealsAfterARivalCutAreNamedAsSplit(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	first := must(a.Cut(kept, ledger.CutTerms{}))
	w.accept(first, "b", "c", "d")
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	rival := must(a.Cut(kept, ledger.CutTerms{Nonce: [32]byte{1}}))
	for range 8 { // Each registration sends b a batch, under a number that the first cut has used.
		set := proto.CloneOf(w.ledger("d").View().Validators)
		set.Ledger = "new" + strconv.Itoa(len(a.View().Peers))
		w.enact("a", &wire.Proposal{Change: &wire.Proposal_Peer{Peer: set}})
		w.enact("a", expulsion(set.Ledger))
	}
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Handovers: rival.Handovers, Supersedes: first.Handovers})), "b", "c", "d")
	w.wantSaleDroppedBy("a")
}

func TestACutUndoesNoExpulsionThatAPeerHasToo(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.enact("a", expulsion("d"))
	w.enact("b", expulsion("d"))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.call("x", "d", "call a [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"a": false}, "k")
	w.letIn("a", "d")
	w.run()
	w.submit(w.call("y", "d", "call a [ put k 1 ]"))
	w.run()
	w.expect(map[string]bool{"a": true}, "k")
}

func TestACutLedgerAdoptsNoExpulsionThatItsAcceptanceHasEnded(t *testing.T) {
	// Each pair is who accepts, and whose cut.
	for _, order := range []string{"ba ca ad bd cd da", "ad ba ca da bd cd", "ba bd ca cd da ad"} {
		w := newCutWorld(t, nil)
		files := map[string]*wire.Succession{}
		for _, lost := range []string{"a", "d"} {
			w.enact("b", expulsion(lost))
			files[lost] = must(w.ledger(lost).Cut(w.ledger(lost).Checkpoint(), ledger.CutTerms{}))
		}
		for pair := range strings.FieldsSeq(order) {
			w.accept(files[pair[1:]], pair[:1])
		}
		w.submit(w.call("x", "d", "call a [ put k 1 ]"))
		w.run()
		w.expect(map[string]bool{"a": true}, "k")
	}
}

func TestAcceptingALostAcceptanceAgainUndoesNoLaterExpulsion(t *testing.T) {
	w := newCutWorld(t, nil)
	kept, file := w.ledger("a").Checkpoint(), must(w.ledger("d").Cut(w.ledger("d").Checkpoint(), ledger.CutTerms{}))
	w.accept(file, "a", "b", "c")
	w.enact("a", expulsion("d"))
	w.enact("b", expulsion("d"))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.accept(file, "a")
	if state := w.ledger("a").Inspect().Cut; state.Closed || len(state.Adopted) != 1 {
		t.Errorf("a has %v", state)
	}
}

func TestACutHolderNamesADealWhoseProofAPeerOfFormatFiveHasForgotten(t *testing.T) {
	w := cutWorld{newWorld(t, "", nil)}
	w.upgrade(5)
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	rootKept := w.ledger("a").Checkpoint()
	w.sell("c")
	holderKept := w.ledger("b").Checkpoint()
	for _, id := range []string{"later", "latest"} {
		w.submit(w.call(id, "a", "call c [ put other 1 ]"))
		w.run()
	}
	root, holder := must(w.ledger("a").Cut(rootKept, ledger.CutTerms{})), must(w.ledger("b").Cut(holderKept, ledger.CutTerms{}))
	w.accept(root, "b", "c", "d")
	w.accept(holder, "a", "c", "d")
	w.linger()
	w.expect(map[string]bool{"b": false, "c": true}, "k")
	w.wantSaleDroppedBy("a", "b")
}

func TestASplitDraftCannotBeWithdrawn(t *testing.T) {
	w := newCutWorld(t, nil)
	kept, draft := w.ledger("a").Checkpoint(), w.joint("sale", "call b [ put k 1 ]")
	w.submit(draft)
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	got := w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0]
	if got.Status != wire.Status_STATUS_COMMITTED || !slices.Equal(got.DroppedBy, []string{"a"}) {
		t.Error("bob is told", got)
	}
}
