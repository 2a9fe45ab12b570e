package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
)

// beforeALapse returns a world in which a has dealt with b, whose clocks are behind, and is a second from letting a lease of c's
// on x lapse.
func beforeALapse(t *testing.T, behindMs int64) *world {
	w := newWorld(t, "a x \"old\"\nb y \"old\"", nil)
	w.skew["b"], w.restarts = -behindMs, true
	w.submit(w.fresh("earlier", "a", "call b [ ]"))
	w.settle()
	w.submit(w.fresh("lease", "c", "call a [ get x ]"))
	w.deliver(w.ledger("c"), w.ledger("a"))
	w.stalled = w.ledger("c")
	w.pass(11_000)
	return w
}

func (w *world) wantNothingWaiting() {
	w.t.Helper()
	if until := w.ledger("b").View().Peers["a"].WaitsUntilMs; until != 0 {
		w.t.Errorf("a's batch waits for %d ms more", until-w.nowMs-w.skew["b"])
	}
	if holds := slices.DeleteFunc(w.holds(), func(h string) bool { return strings.Contains(h, " lease ") }); len(holds) > 0 {
		w.t.Errorf("still held: %q", holds)
	}
}

func (w *world) wantLeftBehind(id string) {
	w.t.Helper()
	if fault := w.outcomes[id].GetFault(); fault.GetCode() != contract.Deadline || fault.Cause != string(reason.ClocksDiffer) {
		w.t.Errorf("%s: %v", id, w.outcomes[id])
	}
}

func TestALedgerWhoseClocksAreBehindTakesDecisionsAtOnce(t *testing.T) {
	for _, behindMs := range []int64{0, 2000, 20_000} {
		w := beforeALapse(t, behindMs)
		w.cut["b>a"] = true
		w.submit(w.fresh("deal", "a", "call b [ put k new ]"))
		w.pass(1200)
		w.cut["b>a"] = false
		w.pass(1000)
		if w.wantNothingWaiting(); behindMs > 2000 {
			w.wantLeftBehind("deal")
			w.pass(behindMs)
			w.submit(w.fresh("again", "a", "call b [ put k new ]"))
			w.settle()
			w.wantCommitted("again")
		} else {
			w.wantCommitted("deal")
		}
	}
}

func TestACommitIsNotStampedWithALapseThatFollowsItInItsBlock(t *testing.T) {
	w := beforeALapse(t, 20_000)
	w.cut["b>a"] = true
	w.submit(w.fresh("deal", "a", "call b [ put k new ]"))
	w.pass(900)
	w.nowMs, w.cut["b>a"] = w.nowMs+300, false
	if w.deliver(w.ledger("b"), w.ledger("a")); w.ledger("a").View().HorizonMs == 0 {
		t.Fatal("the lease has not lapsed")
	}
	w.settle()
	w.wantCommitted("deal")
	w.wantNothingWaiting()
}

func TestALedgerThatIsBehindIsSentNothingThatDependsOnALapse(t *testing.T) {
	for _, tree := range []struct{ root, script string }{
		{"a", "get x call b [ put y new ]"},
		{"b", "put y new call a [ get x ]"},
		{"b", "put y new call d [ call a [ get x ] ]"},
		{"b", "put y new call a [ get x add missing 1 ]"},
	} {
		w := beforeALapse(t, 20_000)
		w.submit(w.fresh("measured", "d", "call b [ ]"))
		w.pass(1200)
		w.submit(w.fresh("overwrite", "a", "put x new"))
		w.wantCommitted("overwrite")
		call := w.fresh("t", tree.root, tree.script)
		call.DeadlineMs = 60_000 // So that the lease outlasts the horizon.
		w.submit(call)
		w.settle()
		w.wantLeftBehind("t")
		w.wantNothingWaiting()
	}
}

func TestDealsGoOnOnceASlowClockIsPutRight(t *testing.T) {
	w := beforeALapse(t, 20_000)
	w.pass(1200)
	w.skew["b"] = 0
	for _, id := range []string{"first", "second"} {
		w.submit(w.fresh(id, "a", "call b [ put k new ]"))
		w.settle()
	}
	if w.wantCommitted("second"); w.ledger("b").View().HorizonMs != testbed.StartMs+12_000 {
		t.Error("b has not heard of the lapse")
	}
}

func TestABatchThatWasHeldUpDoesNotMakeItsSenderSeemBehind(t *testing.T) {
	w := beforeALapse(t, 0)
	w.submit(w.fresh("asks", "a", "call b [ ]"))
	w.deliver(w.ledger("a"), w.ledger("b"))
	w.submit(w.fresh("later", "d", "call a [ get x ]"))
	w.deliver(w.ledger("d"), w.ledger("a"))
	w.stalled, w.cut["b>a"], w.cut["a>b"], w.cut["a>d"], w.cut["d>a"] = w.ledger("b"), true, true, true, true
	w.pass(13_000)
	w.deliver(w.ledger("b"), w.ledger("a"))
	w.submit(w.fresh("deal", "a", "call b [ put k new ]"))
	w.stalled, w.cut["b>a"], w.cut["a>b"] = nil, false, false
	w.settle()
	w.wantCommitted("deal")
}

// Each tree takes the news from a to b in one kind of message.
func TestWhateverMayDependOnALapseIsStamped(t *testing.T) {
	for kind, tree := range map[string]struct{ root, script, held string }{
		"call":      {"a", "call d [ ] call b [ ]", "d>a"},
		"commit":    {"a", "call b [ ]", "b>a"},
		"result":    {"d", "call b [ call a [ ] ]", "b>a"},
		"vote":      {"b", "call d [ call a [ ] ]", "d>a"},
		"rejection": {"b", "call a [ add missing 1 ]", "b>a"},
	} {
		w := beforeALapse(t, 0)
		w.cut[tree.held] = true
		w.submit(w.fresh("t", tree.root, tree.script))
		w.pass(1200)
		w.deliver(w.ledger(tree.held), w.ledger("a"))
		if w.deliver(w.ledger("a"), w.ledger("b")); w.ledger("b").View().HorizonMs != testbed.StartMs+12_000 {
			t.Errorf("a %s brought the horizon %d", kind, w.ledger("b").View().HorizonMs)
		}
	}
}
