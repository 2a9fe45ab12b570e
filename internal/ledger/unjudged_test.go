package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/trace"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func (w *world) unjudged(id string) string {
	if unjudged := (&client.Outcome{Outcome: w.outcomes[id]}).Unjudged(); unjudged != nil {
		return fmt.Sprintf("{%v %v}", unjudged.Debits, unjudged.Credits)
	}
	return ""
}

func TestADryRunJudgesOnlyTheBalancesThatASignerMayRead(t *testing.T) {
	longTrace := strings.Repeat("call c [ "+strings.Repeat("call a [ ] ", 3)+"] ", 20)
	for n := range 100 {
		longTrace += fmt.Sprintf("get %s%d ", strings.Repeat("k", 200), n)
	}
	for _, c := range []struct{ script, signers, want, unjudged string }{
		{"add secret -11", "alice", "rehearsed", "{[a] []}"},
		{"add secret -10", "alice", "rehearsed", "{[a] []}"},
		{"call c [ forward b [ add secret -11 ] ] add own-bob " + fmt.Sprint(math.MaxInt64), "alice", "rehearsed", "{[b] [a]}"},
		{"add own-bob -11", "alice", "rehearsed", "{[a] []}"},
		{"add own-bob -11", "bob", "rejected insufficient", ""},
		{"add own-bob -11", "alice bob", "rejected insufficient", ""},
		{"add own-bob -10", "bob", "rehearsed", ""},
		{"add secret -11 add own-bob -11", "bob", "rejected insufficient at a: own-bob", ""},
		{"add secret-none -1", "alice", "rejected not_found", ""},
		{"open secret-new add secret-new -1", "alice", "rejected insufficient", ""},
		{"add secret -11 balance secret", "alice", "rehearsed {secret=0}", "{[a] []}"},
		{strings.Repeat(fmt.Sprintf("add secret %d ", math.MaxInt64), 2) + "balance secret", "alice",
			fmt.Sprintf("rehearsed {secret=%d}", math.MaxInt64), "{[] [a]}"},
		{"start b [ add secret -8 ] start c [ call b [ add secret -8 ] ]", "alice", "rehearsed", "{[b] []}"},
		{"call a [ " + longTrace + "] call b [ add secret -11 ]", "alice", "rehearsed", "{[b] []}"},
	} {
		for _, sealed := range []bool{false, true} {
			w := newWorld(t, "a secret 10\nb secret 10\na own-bob 10", nil)
			w.restarts = sealed
			call := asDryRun(w.fresh("t", "a", c.script), sealed)
			call.Signers = strings.Fields(c.signers)
			w.submit(call)
			if w.wantEnding("t", c.want); t.Failed() || w.unjudged("t") != c.unjudged {
				t.Fatalf("%.100s, signed by %s, left %q unjudged", c.script, c.signers, w.unjudged("t"))
			}
			spans := must((&client.Outcome{Outcome: w.outcomes["t"]}).Spans())
			if slices.ContainsFunc(spans, func(s *wire.Span) bool { return strings.Contains(s.String(), "unjudged") }) {
				t.Errorf("%.100s has the spans %v", c.script, spans)
			}
			w.wantIdle()
		}
	}
}

func TestARealCallIsJudgedAgainstAHiddenBalance(t *testing.T) {
	w := newWorld(t, "b secret 10", nil)
	w.submit(w.fresh("t", "a", "call b [ add secret -11 ]"))
	w.wantEnding("t", "rejected insufficient")
}

func TestADryRunWhoseBranchesCompeteTakesTurnsInItsNextAttempt(t *testing.T) {
	const script = "start c [ call b [ add f -10 add f 10 ] ] start b [ add f -10 ]"
	for sealed, attempts := range map[bool]int{true: 2, false: 1} {
		w := newWorld(t, "b f 10", nil)
		w.insistIn(0, asDryRun(w.fresh("t", "a", script), sealed))
		w.wantEnding("t", fmt.Sprintf("t#%d rehearsed", attempts))
	}
}

func TestALedgerOfFormat4LetsNoDryRunMeasureAHiddenBalance(t *testing.T) {
	for _, c := range []struct{ root, script, want, unjudged string }{
		{"a", "call c [ call a [ add secret -%d ] ]", "rehearsed", "{[a] []}"},
		{"b", "call c [ call a [ add secret -%d ] ]", "rehearsed", "{[a] []}"},
		{"c", "call a [ add secret -%d ]", "c cannot say that this was not judged", ""},
		{"c", "call a [ add secret 9223372036854775787 add secret %d ]", "rehearsed", ""},
	} {
		for _, amount := range []int{10, 11} {
			w := newWorldOfFormatFour(t, "a secret 10")
			must(0, w.ledger("a").UpgradeTo(6, w.nowMs))
			must(0, w.ledger("b").UpgradeTo(6, w.nowMs))
			w.settle()
			w.submit(asDryRun(w.fresh("probe", c.root, fmt.Sprintf(c.script, amount)), true))
			if w.wantEnding("probe", c.want); w.unjudged("probe") != c.unjudged {
				t.Errorf("%s left %q unjudged", c.script, w.unjudged("probe"))
			}
		}
	}
}

// Release 397c831 draws one span for each path, and knows no other kind of span.
func TestAProgramThatOnlyDrawsTheTreeShowsWhatWasNotJudged(t *testing.T) {
	w := newWorld(t, "a secret 10", nil)
	w.submit(asDryRun(w.fresh("t", "a", "add secret -11 "+strings.Repeat("start a [ ] ", limits.FanOut)), true))
	w.wantEnding("t", "rehearsed")
	spans, drawn := new(wire.Trace), ""
	must(0, spans.UnmarshalVT(w.outcomes["t"].Trace))
	trace.Tree(w.outcomes["t"], spans.Spans).Draw(func(label string, s *trace.Segment) { drawn += fmt.Sprintln(label, s.Holds) })
	if !strings.Contains(drawn, "NOT JUDGED") || !strings.Contains(drawn, "unjudged debit") {
		t.Errorf("the tree is drawn as\n%s", drawn)
	}
}

func TestADryRunThatPeeksAtAHiddenBalanceFindsItAmpleAndSaysSo(t *testing.T) {
	const ample = "{secret=9007199254740992}"
	for _, c := range []struct{ script, want, unjudged string }{
		{"peek secret", "rehearsed " + ample, "{[a] []}"},
		{"call b [ peek secret ]", "rehearsed {" + ample, "{[b] []}"},
		{"peek own-alice", "rehearsed {own-alice=10}", ""},
		{"peek secret reject full", "rejected full", "{[a] []}"},
		{"call b [ peek secret reject full ]", "rejected full", "{[b] []}"},
		{"call b [ peek secret ] call c [ reject full ]", "rejected full", "{[b] []}"},
	} {
		w := newWorld(t, "a secret 10\nb secret 10\na own-alice 10", nil)
		w.restarts = true
		w.submit(asDryRun(w.fresh("t", "a", c.script), true))
		if w.wantEnding("t", c.want); w.unjudged("t") != c.unjudged {
			t.Errorf("%s left %q unjudged", c.script, w.unjudged("t"))
		}
	}
	w := newWorld(t, "a secret 10", nil)
	w.submit(w.fresh("real", "a", "peek secret"))
	w.wantEnding("real", "committed {secret=10}")
}
