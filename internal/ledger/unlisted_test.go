package ledger_test

import (
	"slices"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func reconciled(peer string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Reconciled{Reconciled: peer}}
}

func (w cutWorld) wantStatus(call *wire.Call, attempt uint32, want wire.Status) {
	w.t.Helper()
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{w.sign(call, attempt)}})
	if got := w.outcomes[call.Id]; got.GetStatus() != want {
		w.t.Errorf("want %v, and got %v", want, got)
	}
}

func TestNoIDThatAnUnheardPeerMayHaveRunsUntilItIsHeardOrReconciled(t *testing.T) {
	for _, returns := range []bool{true, false} {
		w := newCutWorld(t, nil)
		sale, other, draft := w.call("sale", "a", "call c [ put k 1 ]"), w.call("other", "a", "put j 1"), w.joint("draft", "put i 1")
		w.submit(sale)
		kept := w.ledger("a").Checkpoint()
		w.run()
		file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
		w.accept(file, "b", "d")
		w.enact("a", expulsion("c"))
		w.run()
		w.wantStatus(sale, 2, wire.Status_STATUS_TOO_OLD)
		w.wantStatus(other, 1, wire.Status_STATUS_TOO_OLD)
		w.wantStatus(w.call(datedID(w.nowMs), "a", "put h 1"), 1, wire.Status_STATUS_COMMITTED)
		if got := w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0]; got.Status != wire.Status_STATUS_TOO_OLD {
			t.Error("bob is told", got)
		}
		if returns {
			w.letIn("a", "c")
			w.accept(file, "c")
			w.wantSaleDroppedBy("a")
		} else {
			w.enact("a", reconciled("c"))
		}
		w.wantStatus(other, 2, wire.Status_STATUS_COMMITTED)
		w.wantStatus(draft, 1, wire.Status_STATUS_REJECTED)
	}
}

func TestARootDoesNotCallAppliedWhatAPeerHasLostWithNoRecord(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	w.submit(w.call("kept", "a", "call b [ claim ]"))
	w.run()
	kept := w.ledger("b").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ claim ]"), w.call("elsewhere", "a", "call c [ claim ]"))
	for id := range 10 {
		w.run()
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
	}
	w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	w.submit(w.call("later", "a", "call b [ claim ]"))
	w.run()
	w.wantSaleDroppedBy("b")
	for _, id := range []string{"kept", "elsewhere", "later"} {
		if o := w.statusOf(id); !o.Applied {
			t.Errorf("the root says %v", o)
		}
	}
}

func TestASecondCutKeepsTheDoubtAboutAnUnheardPeer(t *testing.T) {
	w := newCutWorld(t, nil)
	a, sale := w.ledger("a"), w.call("sale", "a", "call c [ put k 1 ]")
	kept := a.Checkpoint()
	w.submit(sale)
	w.run()
	must(a.Cut(kept, ledger.CutTerms{}))
	for _, name := range []string{"a", "b", "d"} {
		w.enact(name, expulsion("c"))
	}
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "d")
	w.wantStatus(sale, 2, wire.Status_STATUS_TOO_OLD)
}

func TestARootThatIsCutLearnsAgainWhatAPeerHasMissed(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	w.submit(w.call("kept", "a", "call b [ claim ]"))
	w.run()
	kept := w.ledger("b").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ claim ]"))
	for id := range 10 {
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
		w.run()
	}
	rootKept, file := w.ledger("a").Checkpoint(), must(w.ledger("b").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "a", "c", "d")
	w.accept(must(w.ledger("a").Cut(rootKept, ledger.CutTerms{})), "b", "c", "d")
	w.accept(file, "a")
	w.submit(w.call("later", "a", "call b [ claim ]"))
	w.run()
	w.wantSaleDroppedBy("b")
	for _, id := range []string{"kept", "later"} {
		if o := w.statusOf(id); !o.Applied {
			t.Errorf("the root says %v", o)
		}
	}
}

// guessAbort leaves a commit of a's unheard by b, which settles it as an abort. It returns the two ledgers from before that.
func (w cutWorld) guessAbort() (root, holder testbed.Checkpoint) {
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.hops("ab", "ba")
	root, holder = w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint()
	serial := w.ledger("b").Holds("", "a")[0].Serial
	w.cut["a>b"] = true
	w.expelRootEverywhere()
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "")
	for _, name := range []string{"b", "c", "d"} {
		w.letIn(name, "a")
	}
	w.run()
	w.wantSaleDroppedBy("b")
	return root, holder
}

func TestACommitThatWasDroppedStaysSoAfterACut(t *testing.T) {
	for _, lost := range []string{"the news", "the commit", "the settlement"} {
		t.Run(lost, func(t *testing.T) {
			w := newCutWorld(t, nil)
			first := w.ledger("a").Checkpoint()
			switch root, holder := w.guessAbort(); lost {
			case "the news":
				w.accept(must(w.ledger("a").Cut(root, ledger.CutTerms{})), "b", "c", "d")
			case "the commit":
				w.accept(must(w.ledger("a").Cut(first, ledger.CutTerms{})), "b", "c", "d")
			default:
				w.accept(must(w.ledger("b").Cut(holder, ledger.CutTerms{})), "a", "c", "d")
			}
			w.expect(map[string]bool{"b": false}, "k")
			if o := w.statusOf("sale"); !slices.Contains(o.DroppedBy, "b") {
				t.Errorf("the root says %v", o)
			}
		})
	}
}

func TestASettledCommitIsNamedAfterItsRootHadConfirmedIt(t *testing.T) {
	w := cutWorld{newWorld(t, "b f 0\nc f 0", nil)}
	w.ledgers = w.ledgers[:4]
	w.block(w.ledger("a"), &wire.Payload{})
	kept := w.ledger("a").Checkpoint()
	serial, receipt := w.strandBoth()
	w.expelRootEverywhere()
	w.wantAnswer("b", commitBy(serial, receipt), "")
	w.wantAnswer("c", commitBy(serial, receipt), "")
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	if o := w.statusOf("t"); !slices.Equal(o.DroppedBy, []string{"a"}) {
		t.Errorf("the root says %v", o)
	}
}

func TestAPeerThatRegisteredLaterValidatorsCanAcceptTheCutBeforeThem(t *testing.T) {
	w := newCutWorld(t, nil)
	a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
	w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "c", "d")
	w.enact("a", rotation(0, newcomer))
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	w.run()
	w.letIn("b", "a")
	if w.accept(&wire.Succession{Handovers: a.View().Handovers}, "b"); a.View().Cut.Closed {
		t.Error("a has not opened")
	}
}

func TestACutAfterARollbackNamesTheDealsOfTheOtherHistory(t *testing.T) {
	w := newCutWorld(t, nil)
	image, sale := must(w.ledger("a").Twin()), w.call("sale", "a", "call b [ put k 1 ]")
	w.submit(sale)
	w.run()
	w.ledgers[0] = image
	for id := range 8 {
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
	}
	w.accept(must(image.Cut(image.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	w.wantSaleDroppedBy("a")
}

// Old records go 1,024 at a time, so the sale's is left although it is as old as those that have gone.
func TestARootThatIsCutCallsNoDealMissedThatItHadListed(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	w.restarts = false
	w.submit(w.call("sale", "a", "start b [ put k 1 ] start c [ put k 1 ]"))
	w.hops("ab", "ba")
	kept := w.ledger("b").Checkpoint()
	deal := func(id string) {
		w.submit(w.call(id, "a", "call b [ claim ]"))
		w.hops("ab", "ba", "ab", "ba")
	}
	for id := range 1024 {
		deal(strconv.Itoa(id))
	}
	w.hops("ac", "ca", "ac", "ca", "ab", "ba")
	for range 60 {
		w.run()
	}
	deal("prunes")
	rootKept, file := w.ledger("a").Checkpoint(), must(w.ledger("b").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "a", "c", "d")
	w.accept(must(w.ledger("a").Cut(rootKept, ledger.CutTerms{})), "b", "c", "d")
	w.accept(file, "a")
	if sale, missed := w.statusOf("sale"), w.statusOf("0"); w.check("b", true) != nil || !sale.Applied || missed.Applied {
		t.Errorf("the root says %v and %v, and %v", sale, missed, w.check("b", true))
	}
}
