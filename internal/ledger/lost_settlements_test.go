package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// commitUnheard commits a joint deal of a's that neither b nor c hears of. It returns a's state from when that was undecided.
func (w cutWorld) commitUnheard() (draft *wire.Call, undecided testbed.Checkpoint, serial uint64, receipt *wire.Receipt) {
	draft = w.joint("sale", "start b [ put k 1 ] start c [ put k 1 ]")
	w.submit(draft)
	undecided = w.ledger("a").Checkpoint()
	w.hops("ab", "ac", "ba", "ca")
	isOutcome := func(leaf ledger.Leaf) bool { return leaf.GetOutcome() != nil }
	receipt = w.ledger("a").Receipt(slices.IndexFunc(w.executed[len(w.executed)-1].result.Leaves, isOutcome))
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	return draft, undecided, w.ledger("b").Holds("", "a")[0].Serial, receipt
}

func TestARootLearnsOfASettledCommitThatItHasAbortedSinceItsCut(t *testing.T) {
	w := newCutWorld(t, nil)
	_, kept, serial, receipt := w.commitUnheard()
	w.enact("c", expulsion("a"))
	w.wantAnswer("c", commitBy(serial, receipt), "")
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "b", "d")
	w.enact("a", expulsion("c"))
	w.accept(file, "c")
	w.letIn("a", "c")
	w.linger()
	w.expect(map[string]bool{"b": true, "c": true}, "k")
	w.wantSaleDroppedBy("a")
}

func TestASettledSplitDraftCannotBeWithdrawn(t *testing.T) {
	for want, w := range map[wire.Status]cutWorld{
		wire.Status_STATUS_COMMITTED: newCutWorld(t, nil), wire.Status_STATUS_TOO_OLD: newCutWorldOfFormatFive(t, nil),
	} {
		draft, kept, serial, receipt := w.commitUnheard()
		for _, holder := range []string{"b", "c"} {
			w.enact(holder, expulsion("a"))
			w.wantAnswer(holder, commitBy(serial, receipt), "")
		}
		w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		if got := w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0]; got.Status != want {
			t.Errorf("want %v, and bob is told %v", want, got)
		}
	}
}

func TestAHolderThatWasCutSettlesAFinishedCommitAsAnotherHasAppliedIt(t *testing.T) {
	for _, expired := range []bool{false, true} {
		w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
		w.sell("c")
		kept, serial := w.ledger("b").Checkpoint(), w.ledger("b").Holds("", "a")[0].Serial
		w.run()
		w.submit(w.call("later", "a", "call c [ claim ]"))
		if w.run(); expired {
			w.ledger("c").Store.Scan("#c/a/t", "", func(key string, _ []byte) bool { w.ledger("c").Store.Delete(key); return true })
		}
		w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "c", "d")
		w.expelRootEverywhere()
		if w.run(); expired {
			w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "kept no record")
			continue
		}
		w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "applied")
		w.wantAnswer("b", asGuess(commitOn(serial, w.statements("b", serial, "c d")...)), "")
		w.expect(map[string]bool{"b": true, "c": true}, "k")
	}
}

// guessInTurn has b guess an abort, once c is fenced.
func (w cutWorld) guessInTurn(serial uint64) {
	w.wantAnswer("c", fence("a", serial), "")
	w.pass(100)
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "")
	w.pass(100)
}

func TestARootThatLosesADroppedCommitNamesEveryLedgerThatHasGuessed(t *testing.T) {
	w := newCutWorld(t, nil)
	_, kept, serial, _ := w.commitUnheard()
	w.expelRootEverywhere()
	w.guessInTurn(serial)
	w.wantAnswer("c", guessOn(serial, w.statements("c", serial, "b d")...), "")
	w.hops("ab")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.wantSaleDroppedBy("a", "b", "c")
}

func TestARootNamesASplitAfterAnOutageThatOutlastsTheID(t *testing.T) {
	for _, id := range []string{"sale", datedID(testbed.StartMs - limits.IDGraceMs + 1000)} {
		w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
		kept, draft := w.ledger("b").Checkpoint(), w.joint(id, "call b [ put k 1 ]")
		draft.ExpiresMs = w.nowMs + 1000
		w.submit(draft)
		if w.linger(); w.statusOf(id).DecidedMs != 0 {
			t.Fatal("the id is not old")
		}
		w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
		var told []string
		for _, block := range w.executed {
			for _, leaf := range block.result.Leaves {
				if event := leaf.GetEvent(); event.GetName() == "split" && block.result.Header.Ledger == "a" {
					told = event.Signers
				}
			}
		}
		if w.wantStatus(draft, 2, wire.Status_STATUS_COMMITTED); !slices.Equal(told, draft.Signers) || w.outcomes[id].Applied {
			t.Errorf("the root has named the split to %v, and says %v", told, w.outcomes[id])
		}
	}
}

func TestACallThatAnUnheardPeerMayHaveIsNeitherRefusedNorEnded(t *testing.T) {
	w := newCutWorld(t, nil)
	_, kept, _, _ := w.commitUnheard()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "d")
	w.enact("a", expulsion("c"))
	if o := w.statusOf("sale"); o.Status != wire.Status_STATUS_TOO_OLD {
		t.Errorf("the root says %v", o)
	}
	if w.answerTo(w.inboxQuery("alice", sending(w.joint("other", "put k 1"), "alice"))); len(w.inbox("bob", false)) != 1 {
		t.Error("a draft that can run once the ledger is reconciled is not in the inbox")
	}
}
