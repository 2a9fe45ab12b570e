package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func TestAUUIDThatHasWaitedIsTooOldOnceAPeerHasNamedItsDate(t *testing.T) {
	const script = "call b [ add n 1 ]"
	old := newTimerWorld(t)
	ofRoot, dated := old.exportOf("a"), datedID(old.nowMs)
	old.submit(old.fresh(dated, "a", script))
	old.run()

	w := portWorld{cutWorld: foundAgain(t, old.nowMs, map[string]map[string]string{"a": ofRoot, "b": old.exportOf("b")})}
	w.cut["b>a"] = true
	w.wantUndecided(w.sendAgain(dated, "a", script, 1))
	clear(w.cut)
	w.run()
	withdrawn := w.answerTo(w.inboxQuery("bob", withdrawing(w.joint(dated, script)))).Outcomes[0]
	for _, outcome := range []*wire.Outcome{w.statusAt("a", dated), withdrawn, w.sendAgain(dated, "a", script, 2)} {
		require.True(t, outcome.GetStatus() == wire.Status_STATUS_TOO_OLD && request.Over(outcome), "%v", outcome)
	}
	w.wantNeverDenied(dated)
	require.Equal(t, "1", w.count("b"))
}

// payUnnamed makes a call, loses it in a cut, and accepts any payment without naming its deal. It returns the call's outcome.
func (w portWorld) payUnnamed(id, root, script string) *wire.Outcome {
	keptByRoot, kept := w.ledger(root).Checkpoint(), w.ledger("b").Checkpoint()
	w.submit(w.call(id, root, script))
	w.settle()
	order := w.report("bob")[0].ID
	w.carry()
	w.carry()
	outcome := w.outcomes[id]
	w.cutWithPort(root, keptByRoot, kept)
	require.Empty(w.t, w.enact("b", repairing(&wire.PortRepair{Lost: port.Tally{}.Without(order).Message(), Resume: true})))
	return outcome
}

func TestAUUIDThatIsDatedAheadWaitsLikeAnyOldID(t *testing.T) {
	const aheadMs = 20_000
	for root, script := range map[string]string{"b": "ask x", "a": "call b [ ask x ]"} {
		for name, sentAfterMs := range map[string][]int64{"before and at its date": {-10_000, 0}, "after its date": {10_000}} {
			t.Run(root+" "+name, func(t *testing.T) {
				w := newPortWorld(t)
				dateMs := w.nowMs + aheadMs
				w.payUnnamed("x", root, script)
				id := datedID(dateMs)
				for i, afterMs := range sentAfterMs {
					w.live(dateMs + afterMs - w.nowMs)
					w.carry()
					w.wantUndecided(w.sendAgain(id, root, script, uint32(2+i)))
					w.wantUndecided(w.statusAt(root, id))
				}
				require.Empty(t, w.report("bob"))
				w.wantNeverDenied(id)
				require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain(datedID(w.nowMs+1), root, "put k 1", 1).GetStatus())
				w.wantUndecided(w.sendAgain(datedID(w.nowMs+2*limits.IDGraceMs), root, "put k 1", 1))
			})
		}
	}
}

// sendNow is sendAgain for a call that is signed long after the world's start.
func (w portWorld) sendNow(id, root, script string, attempt uint32) *wire.Outcome {
	delete(w.outcomes, id)
	w.block(w.ledger(root), &wire.Payload{Calls: [][]byte{w.sign(w.fresh(id, root, script), attempt)}})
	w.settle()
	return w.outcomes[id]
}

func TestNoUUIDIsPaidTwiceWhateverItsDate(t *testing.T) {
	for root, script := range map[string]string{"b": "ask x", "a": "call b [ ask x ]"} {
		for _, aheadMs := range []int64{0, limits.PaidAheadMs, 20_000, 2 * limits.IDGraceMs} {
			t.Run(fmt.Sprint(root, " ", aheadMs), func(t *testing.T) {
				w := newPortWorld(t)
				dateMs := w.nowMs + aheadMs
				first := w.payUnnamed(datedID(dateMs), root, script)
				w.nowMs = max(w.nowMs, dateMs)
				w.run()
				w.carry()
				again := w.sendNow(datedID(dateMs), root, script, 2)
				if first.Status == wire.Status_STATUS_COMMITTED {
					require.LessOrEqual(t, aheadMs, int64(limits.PaidAheadMs), "it has been paid before its date")
					w.wantUndecided(again)
					require.Empty(t, w.report("bob"))
					return
				}
				require.EqualValues(t, reason.IDAhead, first.Fault.GetCause())
				require.InDelta(t, min(aheadMs, limits.IDGraceMs), first.Fault.RetryAfterMs, 1000)
				w.carry()
				require.Equal(t, wire.Status_STATUS_COMMITTED, w.outcomes[datedID(dateMs)].GetStatus())
			})
		}
	}
}

// cutBeforePort loses the opening of b's port, after its peers have had b's deposit.
func cutBeforePort(t *testing.T, root string) portWorld {
	w := portWorld{cutWorld: newCutWorld(t, nil)}
	w.run()
	keptByRoot, kept := w.ledger(root).Checkpoint(), w.ledger("b").Checkpoint()
	require.Empty(t, w.enact("b", bobsPort(nil)))
	w.run()
	w.cutWithPort(root, keptByRoot, kept)
	return w
}

func TestNoOldCallIsDecidedWhileADepositShowsThatAPortIsLost(t *testing.T) {
	for _, root := range []string{"a", "b"} {
		t.Run(root, func(t *testing.T) {
			t.Parallel()
			w := cutBeforePort(t, root)
			w.wantUndecided(w.sendNow("x", root, "reject gone", 1))
			w.nowMs += limits.LostPortsMs + 2000
			w.run()
			w.wantUndecided(w.sendNow("x", root, "reject gone", 2))
			require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(datedID(w.nowMs), root, "put k 1", 1).GetStatus())

			require.Empty(t, w.enact("b", bobsPort(nil)))
			w.run()
			w.wantUndecided(w.sendNow("x", root, "reject gone", 3))
			w.wantNeverDenied("x")
			require.Nil(t, w.audit(w.status().Review, true).Fault)
			w.run()
			require.Equal(t, wire.Status_STATUS_REJECTED, w.sendNow("x", root, "reject gone", 4).GetStatus())
		})
	}
}

// cutBeforeAnyDeposit has both ledgers lose blocks of which nobody else has heard.
func cutBeforeAnyDeposit(t *testing.T) portWorld {
	t.Parallel()
	w := portWorld{cutWorld: newCutWorld(t, nil)}
	keptByRoot, kept := w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint()
	require.Empty(t, w.enact("b", bobsPort(nil)))
	ofRoot, ofPort := must(w.ledger("a").Cut(keptByRoot, ledger.CutTerms{})), must(w.ledger("b").Cut(kept, ledger.CutTerms{}))
	w.acceptOnly(ofRoot, "b", "c", "d")
	w.acceptOnly(ofPort, "a", "c", "d")
	return w
}

func TestAnotherRootWaitsForThePortsLedgerToOpenAndForAPortThatIsOpenedAgain(t *testing.T) {
	w := cutBeforeAnyDeposit(t)
	w.runWith(func(l *testbed.Ledger) [][]byte {
		if l == w.ledger("b") {
			return nil
		}
		return l.Reopenings()
	})
	w.wantUndecided(w.sendAgain("y", "a", "reject gone", 1))
	w.wantGrant("b", "a count of ports of 0", true)
	w.run()
	require.Empty(t, w.enact("b", bobsPort(nil)))
	w.run()
	w.wantUndecided(w.sendAgain("x", "a", "call b [ ask x ]", 2))
	w.wantNeverDenied("x")
	require.Nil(t, w.audit(w.status().Review, true).Fault)
	w.run()
	w.sendAgain("x", "a", "call b [ ask x ]", 3)
	require.Len(t, w.report("bob"), 1)
}

func TestOperatorsWhoConfirmTooFewPortsHaveAPaidCallRejected(t *testing.T) {
	w := cutBeforeAnyDeposit(t)
	w.run()
	var verdict error
	if outcome := w.sendAgain("x", "b", "reject gone", 1); !request.AwaitsPorts(outcome) {
		verdict = fmt.Errorf("it is %v", outcome.Status)
	}
	knownbug.Expect(t, verdict, "STATUS_REJECTED")
}

func TestACallIsNotRejectedForAPortThatACutHasLost(t *testing.T) {
	t.Parallel()
	w := portWorld{cutWorld: newCutWorld(t, nil)}
	kept := w.ledger("b").Checkpoint()
	require.Empty(t, w.enact("b", bobsPort(nil)))
	w.cutPortsLedger(kept)
	outcome := w.sendAgain("x", "b", "ask x", 1)
	w.wantUndecided(outcome)
	require.EqualValues(t, reason.PortMayBeLost, outcome.Standing.Fault.Cause)
	w.wantUndecided(w.sendAgain("x", "b", "ask x", 1))
	w.wantUndecided(w.statusAt("b", "x"))
	w.nowMs += 1000
	require.EqualValues(t, reason.NoPort, w.sendAgain(datedID(w.nowMs), "b", "ask x", 1).Fault.GetCause(), "it is new")
	require.EqualValues(t, reason.NoPort, w.sendAgain("y", "a", "call b [ ask x ]", 1).Fault.GetCause(), "its root has lost nothing")

	require.Empty(t, w.enact("b", bobsPort(nil)))
	w.wantUndecided(w.sendAgain("x", "b", "ask x", 2))
	require.Empty(t, w.report("bob"))
	w.wantNeverDenied("x")
	require.Nil(t, w.audit(w.status().Review, true).Fault)
	w.sendAgain("x", "b", "ask x", 3)
	require.Len(t, w.report("bob"), 1)
}

func TestNoPortIsTakenForLostLongAfterACut(t *testing.T) {
	t.Parallel()
	w := portWorld{cutWorld: newCutWorld(t, nil)}
	w.cutPortsLedger(w.ledger("b").Checkpoint())
	w.wantUndecided(w.sendAgain("x", "b", "ask x", 1))
	w.nowMs += limits.LostPortsMs + 1000
	w.submit(w.fresh("y", "b", "ask x"))
	require.EqualValues(t, reason.NoPort, w.outcomes["y"].Fault.GetCause())
	require.Empty(t, w.enact("b", bobsPort(nil)))
	require.Zero(t, w.status().UnheardMs)
}

func TestALedgerWithAPortSetsNoTimerBeforeItsCallsDate(t *testing.T) {
	const script = "at x 0 [ ask x ]"
	w := newPortWorld(t)
	dateMs := w.nowMs + 20_000
	id := datedID(dateMs)
	require.EqualValues(t, reason.IDAhead, w.sendNow(id, "b", script, 1).Fault.GetCause())
	require.Zero(t, w.ledger("b").View().Timers.Count)
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(id, "a", "at x 90000 [ put k 1 ]", 1).Status, "a has no port")
	w.nowMs = dateMs
	w.run()
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(id, "b", script, 2).Status)
}
