package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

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
