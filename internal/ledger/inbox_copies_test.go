package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestACopyOfASendThatWasOverQuotaTakesEffectOnlyBeforeFormat6(t *testing.T) {
	for format, again := range map[uint32]string{5: "", limits.Format: request.OverQuota} {
		w := newWorld(t, "", nil)
		w.runIn(format)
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
		w.restarts = true
		w.does("alice", withdrawing(draft(0)), "t1000#0 rejected")
		code := w.answerTo(send).GetFault().GetCode()
		sent := slices.ContainsFunc(w.inbox("bob", false), func(line string) bool { return strings.HasPrefix(line, extra.Id) })
		if code != again || sent != (again == "") {
			t.Errorf("in format %d, the copy gets %q, and is in bob's inbox: %v", format, code, sent)
		}
		w.does("alice", sending(extra, "alice"), extra.Id+"#0 unknown")
	}
}

func TestASendStaysTurnedDownUntilItsQueryExpires(t *testing.T) {
	w := newWorld(t, "", nil)
	w.runIn(limits.Format)
	early := w.joint("early", "")
	early.ExpiresMs = w.nowMs + limits.LifetimeMs + 5000
	send := w.inboxQuery("alice", sending(early, "alice"))
	for _, want := range []string{contract.Deadline, contract.Deadline, contract.Expired} {
		code, noted := w.answerTo(send).GetFault().GetCode(), false
		w.ledger("a").Store.Scan("#r/", "", func(string, []byte) bool { noted = true; return false })
		if code != want || noted != (want != contract.Expired) {
			t.Fatalf("got %q, want %q; there is a note: %v", code, want, noted)
		}
		w.pass(400_000)
	}
	w.wantInbox("bob", true)
}
