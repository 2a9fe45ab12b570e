package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func TestAFiringThatAnEarlyIDHasPaidForIsNeverRejected(t *testing.T) {
	const script = "at due 1500 [ add n -1 call b [ ask x ] ]"
	w := newPortWorld(t)
	keptByRoot, kept := w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint()
	dateMs := w.nowMs + 60_000
	w.submit(w.call("fund", "a", "open n add n 1"))
	w.submit(w.call(datedID(dateMs), "a", script))
	firing := w.timersOf("alice")[0]
	w.pass(2000)
	w.settle()
	id := w.report("bob")[0].ID
	w.carry()
	w.carry()
	w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
	w.cutWithPort("a", keptByRoot, kept)
	w.live(dateMs - w.nowMs)
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(datedID(dateMs), "a", script, 2).GetStatus())
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(datedID(dateMs+1), "a", "at other 1500 [ put k 1 ]", 1).GetStatus())
	w.live(10_000)
	w.wantNeverDenied(firing.Id)

	order := &wire.NamedOrder{Id: id[:], Root: "a", Signers: []string{firing.Submitter}, Call: firing.Id}
	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Forgotten: []*wire.NamedOrder{order}, AllNamed: true})))
	w.submit(w.fresh(datedID(w.nowMs), "a", "open n add n 1"))
	w.run()
	w.live(35_000)
	require.Len(t, w.timersOf("alice"), 1, "a port cannot show which of a call's timers it has paid for")
	w.enactAtA(w.timerVerdict(&wire.TimerVerdict{Fired: []string{"s/due"}}))
	w.requireNoTimers()
	w.expect(map[string]bool{"a": true}, "k")
	w.wantNeverDenied(firing.Id)
	require.Positive(t, w.splitsTold(false))
	require.Empty(t, w.report("bob"))
}

func TestOnlyAnIDThatIsFarAheadSetsNoTimer(t *testing.T) {
	w := newPortWorld(t)
	const script = "at x 1500 [ put k 1 ]"
	require.EqualValues(t, reason.IDAhead, w.sendNow(datedID(w.nowMs+limits.IDGraceMs+5000), "a", script, 1).Fault.GetCause())
	w.requireNoTimers()
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(datedID(w.nowMs+limits.IDGraceMs-5000), "a", script, 1).GetStatus())
}

func TestATimerFromLongAfterACutWaitsOnlyAtAPortThatIsInDoubt(t *testing.T) {
	w := newPortWorld(t)
	w.payUnnamed("x", "a", "call b [ ask x ]")
	w.carry()
	w.live(2000)
	w.nowMs += limits.IDGraceMs + 5000
	w.run()
	w.carry()
	w.sendNow(datedID(w.nowMs), "a", "at local 1500 [ put k 1 ] at pays 1500 [ call b [ ask y ] ]", 1)
	w.live(5000)
	w.expect(map[string]bool{"a": true}, "k")
	require.EqualValues(t, reason.PortMayHavePaid, w.timersOf("alice")[0].Refusal.GetCause())
	require.Empty(t, w.report("bob"))

	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{AllNamed: true})))
	for range 10 {
		w.live(2400)
		w.carry()
	}
	w.requireNoTimers()
	require.EqualValues(t, 2, w.Tally(port.Confirmed).Count)
}

func TestATimerFromSoonAfterACutWaitsForAPortThatIsLost(t *testing.T) {
	t.Parallel()
	w := cutBeforePort(t, "b")
	pass := func(ms int64) {
		for b, end := w.ledger("b"), w.nowMs+ms; w.nowMs < end; w.nowMs += 1000 {
			w.block(b, &wire.Payload{Readings: b.Readings(w.nowMs)})
		}
	}
	pass(5000)
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendNow(datedID(w.nowMs), "b", "at x 1500 [ put k 1 ]", 1).GetStatus())
	pass(5000)
	w.expect(map[string]bool{"b": false}, "k")
	require.Empty(t, w.enact("b", bobsPort(nil)))
	require.Nil(t, w.audit(w.status().Review, true).Fault)
	pass(35_000)
	w.expect(map[string]bool{"b": true}, "k")
}
