package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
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

// payEarly pays for a call whose id is dated ahead, loses it in a cut, and accepts the payment without naming its deal.
func (w portWorld) payEarly(root, script string, dateMs int64) {
	keptByRoot, kept := w.ledger(root).Checkpoint(), w.ledger("b").Checkpoint()
	w.submit(w.call(datedID(dateMs), root, script))
	w.settle()
	order := w.report("bob")[0].ID
	w.carry()
	w.carry()
	w.cutWithPort(root, keptByRoot, kept)
	require.Empty(w.t, w.enact("b", repairing(&wire.PortRepair{Lost: port.Tally{}.Without(order).Message(), Resume: true})))
}

func TestAUUIDThatIsDatedAheadWaitsLikeAnyOldID(t *testing.T) {
	const aheadMs = 20_000
	for root, script := range map[string]string{"b": "ask x", "a": "call b [ ask x ]"} {
		for name, sentAfterMs := range map[string][]int64{"before and at its date": {-10_000, 0}, "after its date": {10_000}} {
			t.Run(root+" "+name, func(t *testing.T) {
				w := newPortWorld(t)
				dateMs := w.nowMs + aheadMs
				w.payEarly(root, script, dateMs)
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

func TestAUUIDThatFirstComesAgainAtItsDateIsTakenForNew(t *testing.T) {
	w := newPortWorld(t)
	dateMs := w.nowMs + 20_000
	w.payEarly("b", "ask x", dateMs)
	w.live(dateMs - w.nowMs)
	w.carry()
	w.sendAgain(datedID(dateMs), "b", "ask x", 2)
	var verdict error
	if orders := w.report("bob"); len(orders) > 0 {
		verdict = fmt.Errorf("the port is asked again: %v", orders)
	}
	knownbug.Expect(t, verdict, "asked again")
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
