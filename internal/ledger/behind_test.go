package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// beforeALapse returns a world in which a has dealt with b, whose clocks are behind, and is a second from letting a lease of c's
// on x lapse.
func beforeALapse(t *testing.T, behindMs int64) *world { return nearALapse(t, behindMs, true) }

func nearALapse(t *testing.T, behindMs int64, dealt bool) *world {
	w := newWorld(t, "a x \"old\"\nb y \"old\"", nil)
	w.restarts = true
	if dealt {
		w.skew["b"] = -behindMs
		w.submit(w.fresh("earlier", "a", "call b [ ]"))
		w.settle()
	}
	w.submit(w.fresh("lease", "c", "call a [ get x ]"))
	w.deliver(w.ledger("c"), w.ledger("a"))
	w.stalled = w.ledger("c")
	w.pass(11_000)
	if !dealt { // Any earlier, and the ledgers' greetings would show the lag.
		w.skew["b"] = -behindMs
		w.setBack("b")
	}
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

func TestAFirstDealWithALedgerThatIsBehindLeavesNothingWaiting(t *testing.T) {
	for _, script := range []string{"call b [ put k new ]", "call b [ put k new ] call b [ ]", "call b [ get y ] add missing 1"} {
		w := nearALapse(t, 20_000, false)
		w.cut["b>a"] = true
		w.submit(w.fresh("deal", "a", script))
		w.pass(1200)
		w.cut["b>a"] = false
		w.pass(3000)
		w.wantLeftBehind("deal")
		w.wantNothingWaiting()
	}
}

// The abort frees y, which the tree read before the lapse. Its answer may rest on what it read on a afterwards.
func TestTheAbortOfATreeWhoseAnswerCountsIsStamped(t *testing.T) {
	for _, tree := range []struct {
		script, held string
		behindMs     int64
		want         wire.Status
	}{
		{"call b [ get y ] add missing 1", "b>a", 0, wire.Status_STATUS_REJECTED},
		{"call b [ get y ] get x", "b>a", 0, wire.Status_STATUS_REHEARSED},
		{"call d [ call b [ get y ] ] add missing 1", "d>a", 0, wire.Status_STATUS_REJECTED},
		{"call d [ call b [ get y ] ] add missing 1", "d>a", 20_000, wire.Status_STATUS_REJECTED},
	} {
		w := beforeALapse(t, tree.behindMs)
		w.cut[tree.held], w.cut["b>a"] = true, true
		call := w.fresh("t", "a", tree.script)
		call.DryRun = tree.want == wire.Status_STATUS_REHEARSED
		w.submit(call)
		w.pass(1200)
		w.cut[tree.held] = false
		w.settle()
		w.cut["b>a"] = false // If d called it, a learns only now that b took part.
		w.settle()
		if got := w.outcomes["t"]; got.GetStatus() != tree.want {
			t.Errorf("%v: %v", tree, got)
		}
		if b := w.ledger("b").View(); max(b.HorizonMs, b.Peers["a"].WaitsUntilMs) != testbed.StartMs+12_000 {
			t.Errorf("%v: the abort had no stamp", tree)
		}
	}
}

// The tree has ended when the vote comes. That vote may be the first sign of the lag, or of the participant.
func TestALateVoteOfALedgerThatIsBehindLeavesNothingWaiting(t *testing.T) {
	for _, c := range []struct {
		script string
		dealt  bool
	}{{"call b [ put k new ]", true}, {"call b [ put k new ]", false}, {"call d [ call b [ put k new ] ]", true}} {
		w := nearALapse(t, 20_000, c.dealt)
		w.cut["b>a"] = true
		call := w.fresh("deal", "a", c.script)
		call.DeadlineMs = 1500
		w.submit(call)
		w.pass(2000)
		w.cut["b>a"] = false
		w.pass(1000)
		w.wantNothingWaiting()
	}
}

// Nothing has shown the lag when the second call leaves, with the stamp of the lapse. The first tree's abort queues behind it.
func TestACallThatIsSentBeforeALagIsKnownLeavesNothingWaiting(t *testing.T) {
	w := nearALapse(t, 20_000, false)
	w.cut["b>a"] = true
	w.submit(w.fresh("first", "a", "call b [ put k new ]"))
	w.pass(1200)
	w.submit(w.fresh("second", "a", "call b [ ]"))
	w.cut["b>a"] = false
	w.pass(3000)
	w.wantNothingWaiting()
	w.wantLeftBehind("first")
	w.wantLeftBehind("second")
}

// Each tree reads what the lapse let through, and takes that to b in one kind of message. Nothing has shown b's lag.
func TestNothingBuildsOnABatchThatIsTakenWithoutItsStamp(t *testing.T) {
	for kind, tree := range map[string]struct{ root, script string }{
		"call":      {"a", "get x call b [ put y new ]"},
		"result":    {"b", "put y new call a [ get x ]"},
		"by d":      {"b", "put y new call d [ call a [ get x ] ]"},
		"for d":     {"d", "call b [ put y new call a [ get x ] ]"},
		"rejection": {"b", "put y new call a [ get x add missing 1 ]"},
	} {
		t.Run(kind, func(t *testing.T) {
			w := nearALapse(t, 20_000, false)
			w.pass(1200)
			w.submit(w.fresh("overwrite", "a", "put x new"))
			call := w.fresh("t", tree.root, tree.script)
			call.DeadlineMs = 60_000
			w.submit(call)
			w.settle()
			w.wantLeftBehind("t")
			if w.wantNothingWaiting(); w.ledger("b").View().HorizonMs != 0 {
				t.Error("b has believed the stamp")
			}
		})
	}
}

func TestAVoteByWayOfAThirdLedgerShowsALag(t *testing.T) {
	w := nearALapse(t, 20_000, false)
	w.cut["b>a"], w.cut["a>b"] = true, true
	w.submit(w.fresh("deal", "a", "call d [ call b [ put k new ] ]"))
	w.pass(1200)
	w.cut["b>a"], w.cut["a>b"] = false, false
	w.deliver(w.ledger("b"), w.ledger("a"))
	w.pass(1000)
	w.wantLeftBehind("deal")
	w.wantNothingWaiting()
}

// The clocks of b go back after its vote, and the commit may rest on the lapse.
func TestACommitThatIsSentBeforeALagIsKnownLeavesNothingWaiting(t *testing.T) {
	w := beforeALapse(t, 0)
	w.cut["b>a"] = true
	w.submit(w.fresh("deal", "a", "call b [ put k new ]"))
	w.pass(1200)
	w.deliver(w.ledger("b"), w.ledger("a"))
	w.wantCommitted("deal")
	w.skew["b"], w.cut["a>b"] = -20_000, true
	w.setBack("b")
	w.cut["b>a"], w.cut["a>b"] = false, false
	w.pass(3000)
	var verdict error
	if until := w.ledger("b").View().Peers["a"].WaitsUntilMs; until != 0 {
		verdict = fmt.Errorf("a's batch waits for %d ms more", until-w.nowMs-w.skew["b"])
	}
	knownbug.Expect(t, verdict, "batch waits")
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

// The clocks of b are put right after the last deal with it, and before a lets a lease lapse.
func TestALagThatHasEndedRefusesNoDeal(t *testing.T) {
	w := newWorld(t, "a x \"old\"", nil)
	w.skew["b"], w.restarts = -20_000, true
	w.submit(w.fresh("earlier", "a", "call b [ ]"))
	w.settle()
	w.submit(w.fresh("lease", "c", "call a [ get x ]"))
	w.deliver(w.ledger("c"), w.ledger("a"))
	w.stalled = w.ledger("c")
	w.pass(9000)
	w.skew["b"] = 0
	w.pass(4000)
	w.submit(w.fresh("deal", "a", "call b [ put k new ]"))
	w.settle()
	w.wantCommitted("deal")
}

// The world restarts a after each block, and notices if that forgets which waiters to look at.
func TestAGuessForARootThatIsBehindLeavesNothingForTheNextBlock(t *testing.T) {
	w := beforeALapse(t, 20_000)
	w.pass(1200)
	w.cut["a>d"] = true
	w.submit(w.fresh("old", "a", "get x call d [ ]"))
	w.submit(w.fresh("writer", "a", "put x new"))
	w.skew["b"], w.cut["b>a"] = 0, true // Otherwise the reader would be the oldest. Ledger a does not hear of this.
	w.nowMs += 50
	w.submit(w.fresh("deal", "b", "call d [ call a [ get x ] ]"))
	w.settle()
	if !slices.Contains(w.holds(), "a: deal shared s/x (waiting)") {
		t.Errorf("the reader does not wait: %q", w.holds())
	}
	w.cut["a>d"] = false
	w.settle()
	clear(w.cut)
	w.pass(200)
	w.wantLeftBehind("deal")
	w.wantCommitted("writer")
}
