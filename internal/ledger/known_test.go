package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestASupersedingCutRevivesNoDealThatItsRivalNamedAsSplit(t *testing.T) {
	w := newCutWorld(t, nil)
	early := w.ledger("b").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	fuller := must(w.ledger("b").Twin())
	rival := must(w.ledger("b").Cut(early, ledger.CutTerms{}))
	w.accept(rival, "a", "c", "d")
	w.wantSaleDroppedBy("b")
	w.ledgers[1] = fuller
	must(fuller.Cut(fuller.Checkpoint(), ledger.CutTerms{}))
	w.accept(must(fuller.Cut(fuller.Checkpoint(), ledger.CutTerms{Supersedes: rival.Handovers})), "a", "c", "d")
	if fuller.View().Cut.Closed {
		t.Fatal("b has not opened")
	}
	dropped := slices.Contains(w.statusOf("sale").DroppedBy, "b")
	knownbug.Expect(t, w.check("b", !dropped), "b has the write: true")
}

func TestACutUndoesNoRemoval(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.wantAnswer("a", &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice"}}}, "")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.call("x", "a", "put k 1"))
	knownbug.Expect(t, w.check("a", false), "a has the write: true")
}

func TestACutUndoesNoDismissal(t *testing.T) {
	w := newCutWorld(t, nil)
	a, observer := w.ledger("a"), testbed.Validator("observer")
	w.wantAnswer("a", observation(observer), "")
	kept := a.Checkpoint()
	w.wantAnswer("a", observation(&wire.Validator{Name: observer.Name}), "")
	w.run()
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	var verdict error
	if a.View().IsObserver(observer.NodeKey) {
		verdict = errors.New("the observer is admitted again")
	}
	knownbug.Expect(t, verdict, "admitted again")
}

func TestARootsHistoryRefusesNoCallThatAnAbsentPeerHasApplied(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	kept := w.ledger("a").Checkpoint()
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "d")
	w.enact("a", expulsion("c"))
	w.run()
	w.expect(map[string]bool{"c": true}, "k")
	var verdict error
	if o := w.outcomes["sale"]; o.Status == wire.Status_STATUS_REFUSED && !o.Repeated {
		verdict = errors.New(describe(o))
	}
	knownbug.Expect(t, verdict, "sale#1 refused")
}

func TestADraftThatIsCalledEndedNeverRuns(t *testing.T) {
	w := newCutWorld(t, nil)
	draft := w.joint("sale", "put k 1")
	w.does("bob", sending(draft, "bob"), "sale#0 unknown")
	w.accept(must(w.ledger("a").Cut(w.ledger("a").Checkpoint(), ledger.CutTerms{})), "b", "d")
	w.enact("a", expulsion("c"))
	w.run()
	told := w.answerTo(w.inboxQuery("alice", sending(draft, "alice"))).Outcomes[0]
	shared := client.SharedDraft{Outcome: &client.Outcome{Outcome: told}}
	w.wantAnswer("a", reconciled("c"), "")
	w.submit(draft)
	knownbug.Expect(t, w.check("a", !shared.Ended()), "a has the write: true")
}

func TestASendThatWasOverQuotaNeverTakesEffect(t *testing.T) {
	w := newWorld(t, "", nil)
	draft := func(n int) *wire.Call { return w.joint(fmt.Sprint("t", 1000+n), strings.Repeat(" ", limits.ArgsBytes)) }
	quota := limits.SentDraftBytes / draft(0).SizeVT()
	for n := range quota {
		w.does("alice", sending(draft(n)), "t")
	}
	extra := draft(quota)
	send := w.inboxQuery("alice", sending(extra, "alice"))
	if answer := w.answerTo(send); answer.GetFault().GetCode() != request.OverQuota {
		t.Fatal("alice is told", answer.GetFault())
	}
	w.does("alice", withdrawing(draft(0)), "t1000#0 rejected")
	w.answerTo(send) // A leader orders a copy.
	var verdict error
	if slices.ContainsFunc(w.inbox("bob", false), func(line string) bool { return strings.HasPrefix(line, extra.Id) }) {
		verdict = errors.New("the refused draft is in bob's inbox")
	}
	knownbug.Expect(t, verdict, "in bob's inbox")
}

func TestBranchesThatComeByALedgerOfFormatFourTakeTurns(t *testing.T) {
	w := newWorldOfFormatFour(t, "a f 10")
	must(0, w.ledger("a").Upgrade(w.nowMs))
	must(0, w.ledger("b").Upgrade(w.nowMs))
	w.settle()
	w.persist(0, w.fresh("t", "a", "start b [ call a [ add f -10 add f 10 ] ] start c [ call a [ add f -10 ] ]"))
	var verdict error
	if !w.committed("t") {
		verdict = errors.New(describe(w.outcomes["t"]))
	}
	knownbug.Expect(t, verdict, "has come by a ledger of format 4")
}

func TestBranchesThatCallOtherLedgersTakeTheirTurnsInFewRounds(t *testing.T) {
	const branches = 20
	w := newWorld(t, "b f 10", nil)
	w.persist(0, w.fresh("t", "a", strings.Repeat("start b [ add f -5 call c [ ] add f -5 add f 10 ] ", branches)))
	w.wantEnding("t", "committed")
	var verdict error
	if sent := len(w.ledger("a").Sent("b")); sent >= branches {
		verdict = fmt.Errorf("the root has sent a batch for each turn, %d in all", sent)
	}
	knownbug.Expect(t, verdict, "a batch for each turn")
}
