package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// crowdedWorld has alice set some thousands of timers that are due together, 3 s after the start.
func crowdedWorld(t *testing.T, thousands int, steps string) cutWorld {
	w := newTimerWorld(t)
	w.restarts = false
	for i := range thousands {
		w.submit(w.call(fmt.Sprint("set", i), "a", fmt.Sprintf("many t%d- 1000 3000 [ %s ]", i, steps)))
	}
	return w
}

func (w *world) submitAs(member, id, steps string) {
	call := w.call(id, "a", steps)
	call.Signers = []string{member}
	w.submit(call)
}

// lateness is that of the attempt that committed.
func (w *world) lateness(name string) int64 {
	w.t.Helper()
	fired := w.firings(wire.Status_STATUS_COMMITTED)
	i := slices.IndexFunc(fired, func(o *wire.Outcome) bool { return o.Firing.Name == name })
	require.GreaterOrEqual(w.t, i, 0, "%s has not fired", name)
	return fired[i].StartedMs - fired[i].Firing.DueMs
}

func TestTimersThatWaitForAMissingLedgerHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	w := crowdedWorld(t, 24, "call b [ add n 1 ]")
	w.cut["a>b"] = true
	w.submitAs("bob", "bobs", "at together 3000 [ add n 1 ] at when-full 4000 [ add n 1 ]")
	w.submitAs("alice", "later", "at behind-the-first 9000 [ add n 1 ] at behind-the-retries 16000 [ add n 1 ]")
	w.pass(17_000)
	for _, name := range []string{"together", "when-full", "behind-the-first", "behind-the-retries"} {
		require.LessOrEqual(t, w.lateness(name), int64(200), name)
	}
	clear(w.cut)
	w.live(limits.LastTimerRetryMs)
	require.Equal(t, "24000", w.count("b"))
	w.requireNoTimers()
}

func TestRationedTimersHoldUpNoOthers(t *testing.T) {
	w := crowdedWorld(t, 1, "breed")
	a := w.ledger("a")
	kept, saved := a.Checkpoint(), new(ledgerpb.Saved)
	require.NoError(t, saved.UnmarshalVT(kept.Saved))
	saved.Clock.Agenda.Queues[0].OwedMs = (limits.ChainedAtOnce + 200) * 1000 / limits.ChainedPerSecond
	kept.Saved = testbed.Encode(saved)
	require.NoError(t, a.Restart(kept))
	w.submitAs("alice", "own", "at plain 7000 [ add n 1 ]")
	w.submitAs("bob", "bobs", "at first 5000 [ at chained 7000 [ add n 1 ] ]")
	w.pass(7000)
	require.LessOrEqual(t, w.lateness("plain"), int64(100))
	require.LessOrEqual(t, w.lateness("chained"), int64(200))
}

func TestLatenessIsTheAgeOfTheOldestTimerThatIsDue(t *testing.T) {
	w := crowdedWorld(t, 9, "add n 1")
	lateMs := func() int64 { return w.ledger("a").View().Timers.LateMs }
	age := func(dueMs int64) int64 { return w.ledger("a").View().TimeMs - testbed.StartMs - dueMs }
	w.submit(w.call("refused", "a", "at x 9000 [ call b [ add n 1 ] ] at y 12000 [ call b [ add n 1 ] ]"))
	require.Zero(t, lateMs())
	w.pass(4000)
	require.Equal(t, age(3000), lateMs())
	w.pass(2000)
	require.Zero(t, lateMs())

	w.cut["a>b"], w.restarts = true, true
	w.live(70_000)
	require.Equal(t, age(9000), lateMs())
	w.submit(w.fresh("cancel", "a", "cancel x"))
	require.Equal(t, age(12_000), lateMs())
}

func TestTimersAreQueuedAnewWhenTheTimeIsSetBack(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 3000 [ call b [ add n 1 ] ] at far 200000 [ call b [ add n 10 ] ]"))
	w.cut["a>b"], w.skew["a"] = true, 3600_000
	w.live(30_000)
	clear(w.cut)
	w.skew["a"] = 0
	w.live(limits.LastTimerRetryMs + 10_000)
	require.Equal(t, "1", w.count("b"))
	w.live(200_000)
	require.Equal(t, "11", w.count("b"))
	require.Less(t, w.lateness("far"), int64(1000))
	w.requireNoTimers()
}

func TestATimerTakesTurnsAfterItsMemoHasExpired(t *testing.T) {
	w := cutWorld{newWorld(t, "a f 100\na n 0", &wire.Limits{IdRetentionMs: 1000})}
	w.ledgers = w.ledgers[:4]
	w.run()
	w.cut["a>b"] = true
	w.submit(w.fresh("set", "a", "attempt x 0 [ either [ call b [ ] start a [ add f -60 ] start a [ add f -60 ] ] [ add n 1 ] ]"))
	w.live(40_000)
	clear(w.cut)
	w.live(100_000)
	require.Equal(t, "1", w.count("a"))
	w.requireNoTimers()
}

func TestARetryThatHasHadItsLockAndMissedItsDeadlineGoesBehindATimer(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 1300 [ call c [ ] add n 1 ]"))
	repay := w.call("repay", "a", "cancel x call b [ ]")
	repay.DeadlineMs = 400
	w.cut["a>b"], w.cut["a>c"] = true, true
	w.submit(repay)
	w.pass(700)
	require.EqualValues(t, reason.DeadlinePassed, w.outcomes["repay"].Fault.GetCause())
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{w.sign(repay, 2)}})
	w.pass(150)
	w.cut["a>c"] = false
	w.pass(100)
	require.Equal(t, "1", w.count("a"))
	require.Empty(t, w.firings(wire.Status_STATUS_REFUSED))
}

func TestAMembersOldRetriesTakeOneTurnBetweenThem(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 1500 [ call c [ ] add n 1 ]"))
	holder, waiter := w.call("holder", "a", "cancel x call b [ ]"), w.call("waiter", "a", "cancel x call d [ ]")
	holder.DeadlineMs, waiter.DeadlineMs = 700, 300
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{w.sign(holder, 2), w.sign(waiter, 1)}})
	w.pass(900)
	require.EqualValues(t, reason.DeadlinePassed, w.outcomes["holder"].Fault.GetCause())
	require.Equal(t, wire.Status_STATUS_REFUSED, w.outcomes["waiter"].Status)
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{w.sign(waiter, 2)}})
	w.pass(150)
	w.cut["a>c"] = false
	w.pass(100)
	require.Equal(t, "1", w.count("a"))
	require.Empty(t, w.firings(wire.Status_STATUS_REFUSED))
}

// eventsOf has the name and the parties of each event in a member's history, or in everyone's if no member is named.
func (w *world) eventsOf(member string) (events []string) {
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if e := leaf.GetEvent(); e != nil && request.InHistory(leaf.Leaf, member, member == "") {
				events = append(events, fmt.Sprint(e.Name, e.Parties))
			}
		}
	}
	return events
}

func TestOnlyATimersPartiesHearOfIt(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "for bob x 90000 [ ]"))
	w.submit(w.call("cancel", "c", "call a [ cancel x ]"))
	w.settle()
	require.Empty(t, w.eventsOf("alice"))
	w.submitAs("alice", "chain", "at first 0 [ for bob second 90000 [ ] ]")
	w.pass(1000)
	require.Equal(t, []string{"scheduled[]"}, w.eventsOf("alice"))
	require.Equal(t, []string{"scheduled[bob]", "unscheduled[bob]", "scheduled[bob]"}, w.eventsOf("bob"))
	require.Equal(t, []string{"scheduled[]", "unscheduled[]", "scheduled[]", "scheduled[]"}, w.eventsOf(""))

	for _, block := range w.executed {
		var leaves [][]byte
		for _, leaf := range block.result.Leaves {
			leaves = append(leaves, leaf.Bytes)
		}
		for _, piece := range must(changelog.Read(leaves)).Pieces {
			require.NotContains(t, []string{"@a:s set", "@a:s cancel"}, piece.Deal.Submitter+" "+piece.Deal.Id, "a deal that never was")
		}
	}
}

func TestAPayeeDoesNotLearnATimersParties(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 0 [ tell bob paid call b [ tell bob credited tell alice debited ] ]"))
	w.pass(1000)
	require.Equal(t, []string{"paid[bob]", "credited[bob]"}, w.eventsOf("bob"))
	require.Equal(t, []string{"scheduled[]", "paid[alice]", "credited[alice]", "debited[alice]"}, w.eventsOf("alice"))
}

func TestThePartiesOfATimerThatIsReplacedAreTold(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 90000 [ ]"))
	w.submitAs("bob", "replace", "at x 80000 [ ]")
	require.Equal(t, []string{"scheduled[]", "unscheduled[alice]"}, w.eventsOf("alice"))
	require.Equal(t, []string{"scheduled[]"}, w.eventsOf("bob"))
}
