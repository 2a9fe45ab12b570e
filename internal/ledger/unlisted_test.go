package ledger_test

import (
<<<<<<< main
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
||||||| base
=======
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func newWorldWithoutRecords(t *testing.T) cutWorld {
	w := cutWorld{newWorld(t, "b f 0", nil)}
	w.ledgers = w.ledgers[:4]
	w.upgrade(4)
	w.run()
	return w
}

// switchAndAccept has the other ledgers begin their records, and then accept a cut.
func (w cutWorld) switchAndAccept(file *wire.Succession, peers ...string) {
	for _, peer := range peers {
		must(0, w.ledger(peer).Upgrade(w.nowMs))
	}
	w.restarts = true
	w.accept(file, peers...)
}

func (w cutWorld) reconcile(args string) {
	w.nowMs++
	call := w.call(datedID(w.nowMs), "a", "")
	call.Method, call.Args = "a/"+request.ReconcileMethod, []byte(args)
	w.submit(call)
}

func TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain(t *testing.T) {
	for _, id := range []string{datedID(testbed.StartMs + 1000), datedID(2 * testbed.StartMs), "INV-7", "undecided at the cut"} {
		w := newWorldWithoutRecords(t)
		kept := w.ledger("a").Checkpoint()
		pay := func(id string) *wire.Call { return w.call(id, "a", "call b [ add f 1 ]") }
		if id == "undecided at the cut" {
			id = "INV-7"
			w.submit(pay(id))
			kept = w.ledger("a").Checkpoint()
		}
		w.submit(pay(id))
		w.run()
		w.switchAndAccept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		resend := func(when, want string) {
			t.Helper()
			for _, call := range []*wire.Call{pay(id), pay("INV-8")} {
				w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
			}
			w.run()
			if got := w.ledger("b").State()["s/f"]; got != want {
				t.Fatalf("with %s, there have been %s payments %s, not %s", id, got, when, want)
			}
		}
		resend("after the cut", "1")
		if got := w.statusOf(id); got.Status != wire.Status_STATUS_UNKNOWN || got.Fault.GetCode() != request.Unreconciled {
			t.Errorf("the status of %s is %v", id, got)
		}
		for _, args := range []string{`{}`, `{"cut":2}`, `{"cut":1,"paid":["INV-7"]}`, `{"cut":1,"more":true}`} {
			w.reconcile(args)
			resend("after "+args, "1")
		}
		w.reconcile(`{"cut":1,"committed":["` + id + `"]}`)
		resend("after reconciling", "2")
		if got := w.statusOf(id); len(got.DroppedBy) != 1 {
			t.Errorf("after reconciling, the status of %s is %v", id, got)
		}
	}
}

func TestAnIDThatWasDatedAheadDoesNotRunAgainWhenItsDateComes(t *testing.T) {
	for _, aheadMs := range []int64{60_000, 3 * 3600_000} {
		w := newWorldWithoutRecords(t)
		kept, id := w.ledger("a").Checkpoint(), datedID(w.nowMs+aheadMs)
		pay := func() {
			w.submit(w.fresh(id, "a", "call b [ add f 1 ]"))
			w.run()
		}
		pay()
		w.switchAndAccept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		w.nowMs += aheadMs
		w.run()
		pay()
		if got := w.ledger("b").State()["s/f"]; got != "1" || w.outcomes[id].Fault.GetCode() != request.Unreconciled {
			t.Errorf("an id that was %d ms ahead has paid %s times: %s", aheadMs, got, describe(w.outcomes[id]))
		}
	}
}

func TestARootDoesNotCallAppliedWhatAPeerMayHaveLostUnlisted(t *testing.T) {
	w := newWorldWithoutRecords(t)
	deal := func(id, script string) {
		w.submit(w.call(id, "a", script))
		w.run()
	}
	deal("before", "call b [ add f 1 ]")
	kept := w.ledger("b").Checkpoint()
	deal("lost", "call b [ add f 1 ]")
	deal("elsewhere", "call c [ put k 1 ]")
	deal("alone", "put k 1")
	w.switchAndAccept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	deal("after", "call b [ add f 1 ]")
	for _, id := range []string{"before", "lost", "elsewhere", "alone", "after"} {
		if got := w.statusOf(id); got.Applied != (id != "lost") || (got.Fault.GetCode() == request.MaybeSplit) != (id == "lost") {
			t.Errorf("the status of %s is %v", id, got)
		}
	}
}

func TestADraftThatItsRootHasLostIsNotCalledWithdrawn(t *testing.T) {
	for _, listed := range []bool{true, false} {
		w := newWorldWithoutRecords(t)
		if listed {
			w = cutWorld{newWorld(t, "b f 0", nil)}
			w.ledgers = w.ledgers[:4]
			w.upgrade(5)
			w.run()
		}
		kept, draft := w.ledger("a").Checkpoint(), w.joint("sale", "call b [ add f 1 ]")
		w.submit(draft)
		w.run()
		file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
		withdraw := func() *wire.Outcome { return w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0] }
		if listed {
			w.accept(file, "b", "c", "d")
		} else {
			w.switchAndAccept(file, "b", "c", "d")
			withdraw()
			w.reconcile(`{"cut":1,"committed":["sale"]}`)
		}
		if got := withdraw(); !request.Over(got) || got.Fault.GetCode() != request.MaybeSplit {
			t.Errorf("with listed=%v, bob is told %v", listed, got)
		}
		w.submit(draft)
		w.run()
		if got := w.ledger("b").State()["s/f"]; got != "1" {
			t.Errorf("with listed=%v, there have been %s payments", listed, got)
		}
>>>>>>> theirs
	}
}
