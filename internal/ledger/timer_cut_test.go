package ledger_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestTimersAreInTheInventoryAndNoneFiresBeforeItIsConfirmed(t *testing.T) {
	w := newTimerWorld(t)
	a := w.ledger("a")
	w.submit(w.call("set", "a", "at x 1500 [ add n 1 ] at y 1500 [ add n 10 ]"))
	w.acceptOnly(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	w.wantGrant("a", "the timers of contract s, which number 2", true)
	w.wantGrant("a", `no timer under "s/" fires`, true)

	stale := a.Reopening()
	w.wantAnswer("a", w.releaseOf("s/y"), "")
	w.wantGrant("a", `no timer under "s/y" fires`, true)
	w.wantRefusal("a", stale, reason.OtherInventory)
	w.runClosed()
	require.Equal(t, "0", w.count("a"))
	w.run()
	require.Equal(t, "1", w.count("a"))
}

func TestATimerThatAnUnheardPeerMayHaveRunDoesNotFireAgain(t *testing.T) {
	long.Test(t)
	for _, running := range []bool{false, true} {
		w := newTimerWorld(t)
		a := w.ledger("a")
		w.submit(w.call("set", "a", "at x 1100 [ call b [ add n 1 ] ] at local 1100 [ add n 1 ] at far 90000 [ add n 10 ]"))
		kept := a.Checkpoint()
		w.nowMs += 200
		w.block(a, &wire.Payload{})
		if running {
			kept = a.Checkpoint()
		}
		w.run()
		file := must(a.Cut(kept, ledger.CutTerms{}))
		w.accept(file, "c", "d")
		w.enact("a", expulsion("b"))
		w.releaseTimers()
		before := w.count("a")
		w.live(100_000)
		require.Equal(t, before, w.count("a"), "no id without a date runs before the reconciliation")
		require.EqualValues(t, reason.TimerInDoubt, w.timersOf("alice")[0].Refusal.GetCause())
		if running {
			require.Len(t, w.firings(wire.Status_STATUS_TOO_OLD), 1, "its parties are told that it may have committed")
		}

		w.letIn("a", "b")
		w.accept(file, "b")
		w.live(100_000)
		require.Equal(t, "11 1", w.count("a")+" "+w.count("b"))
		w.requireNoTimers()
	}
}

func TestNeitherAReconciliationNorAReleaseFiresATimerThatIsInDoubt(t *testing.T) {
	w := newTimerWorld(t)
	a := w.ledger("a")
	w.submit(w.call("set", "a", `at x 1500 [ "charge" ] at far 90000 [ add n 1 ]`))
	kept := a.Checkpoint()
	w.run()
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "c", "d")
	w.enactAtA(expulsion("b"))
	w.enactAtA(reconciled("b"))
	w.releaseTimers()
	w.submit(w.call(datedID(w.nowMs+1), "a", "at y 0 [ add n 10 ]"))
	w.live(100_000)
	require.Equal(t, "11", w.count("a"))
	require.EqualValues(t, reason.TimerInDoubt, w.timersOf("alice")[0].Refusal.GetCause())
	require.Equal(t, 1, a.View().Timers.Stuck)
	require.ErrorContains(t, ledger.Import(testbed.Store{}, "#timer/s/x", []byte(w.exportOf("a")["#timer/s/x"])), "may have fired")
}

func TestALostCallDoesNotSetAgainATimerThatAnUnheardPeerMayHaveRun(t *testing.T) {
	w := newTimerWorld(t)
	a := w.ledger("a")
	const script = "at x 1500 [ add n 1 call b [ add n 1 ] ]"
	kept, set := a.Checkpoint(), w.call("set", "a", script)
	w.submit(set)
	w.live(3000)
	require.Equal(t, "1 1", w.count("a")+" "+w.count("b"))
	file := must(a.Cut(kept, ledger.CutTerms{}))
	w.accept(file, "c", "d")
	w.enactAtA(expulsion("b"))
	w.enactAtA(reconciled("b"))
	w.submit(w.call("set", "a", script))
	w.live(3000)
	require.Equal(t, "0 1", w.count("a")+" "+w.count("b"))
	require.Equal(t, wire.Status_STATUS_REFUSED, w.outcomes["set"].Status)
	require.EqualValues(t, reason.TimerMayRepeat, w.outcomes["set"].Fault.Cause)

	w.letIn("a", "b")
	w.accept(file, "b")
	w.block(a, &wire.Payload{Calls: [][]byte{w.sign(w.call("set", "a", script), 2)}})
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.outcomes["set"].Status)
	w.live(3000)
	require.Equal(t, "0 1", w.count("a")+" "+w.count("b"))
	w.requireNoTimers()
}

// The second attempt takes turns, and its root runs it again, one branch at a time, if that is not enough.
func TestAFiringWhoseBranchesCompeteTakesTurns(t *testing.T) {
	const away = "start b [ add g 1 call c [ ] "
	for _, branches := range []string{
		"start b [ add g 1 call b [ add f -10 add f 10 ] ] start b [ add f -10 ]",
		away + "add f -30 ] " + away + "add f -10 add f 50 ] start b [ add f 20 ]",
		away + "add f 20 ] start b [ add f -30 add f 50 ] start b [ add f -10 ]",
		away + "add h -5 add f -10 ] " + away + "add f -10 add f 10 ] start b [ add h 5 ]",
	} {
		w := newWorld(t, "a k 1\nb f 10\nb g 0\nb h 0", nil)
		w.restarts = true
		w.submit(w.call("set", "a", "at x 0 [ start a [ add k -1 add k 1 ] start a [ add k -1 ] "+branches+" ]"))
		w.live(20_000)
		require.Len(t, w.firings(wire.Status_STATUS_COMMITTED), 1, branches)
		require.LessOrEqual(t, len(w.firings(wire.Status_STATUS_REFUSED)), 1, branches)
		w.requireNoTimers()
	}
}

func TestAStoppedContractPutsOffItsTimersAndRejectsNone(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "attempt x 9000 [ either [ add n 1 ] [ add n 10 ] ]"))
	kept := w.ledger("a").Checkpoint()
	w.enactAtA(builtInVersion(2, 0))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.releaseTimers()
	w.live(20_000)
	require.EqualValues(t, reason.ContractStopped, w.timersOf("alice")[0].Refusal.GetCause())
	w.enactAtA(builtInVersion(2, 0))
	w.live(60_000)
	require.Equal(t, "1", w.count("a"))
}

func TestAFaultyPeerUsesUpNoTimersID(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 9000 [ add n 1 ]"))
	listed := w.timersOf("alice")[0]
	lie := &ledgerpb.Commit{Serial: 1, Signers: []string{listed.Submitter}, Id: listed.Id}
	w.cutBesideLiar(w.ledger("a").Checkpoint(), &ledgerpb.Levelling{Standing: &ledgerpb.Standing{}},
		&ledgerpb.Levelling{Taken: &ledgerpb.Record{Commits: []*ledgerpb.Commit{lie}}})
	w.releaseTimers()
	w.live(20_000)
	require.Equal(t, "1", w.count("a"))
	require.Empty(t, w.splits())
}

func TestEveryLedgerThatHasLostAFiringTellsItsParties(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 1500 [ call b [ put k 1 ] call c [ put k 1 ] ]"))
	ofRoot, ofHolder := w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint()
	w.run()
	w.run()
	root, holder := must(w.ledger("a").Cut(ofRoot, ledger.CutTerms{})), must(w.ledger("b").Cut(ofHolder, ledger.CutTerms{}))
	w.accept(root, "b", "c", "d")
	w.accept(holder, "a", "c", "d")
	w.linger()
	require.Contains(t, w.splits()[len(w.splits())-1], "split of timer")
	require.Equal(t, 3, w.splitsTold(false), "each ledger names its own loss, and the root names the holder's: %v", w.splits())
}

func TestAFiringThatAPeerLosesAfterTheRetentionIsNamedAsSplit(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	w.submit(w.call("kept", "a", "at kept 0 [ call b [ claim ] ]"))
	w.live(5000)
	w.run()
	kept := w.ledger("b").Checkpoint()
	w.submit(w.call("lost", "a", "at lost 0 [ call b [ claim ] ]"))
	for id := range 10 {
		w.run()
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
	}
	fired := w.firings(wire.Status_STATUS_COMMITTED)
	require.Len(t, fired, 2)
	w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
	w.run()
	var told []string
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			e := leaf.GetEvent()
			if e.GetName() == request.SplitEvent && e.Id == fired[1].Id && request.InHistory(leaf.Leaf, "alice", false) {
				told = append(told, block.result.Header.Ledger)
			}
		}
	}
	require.Equal(t, []string{"b", "a"}, told)
}
