package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w *world) releaseOf(except ...string) *wire.Proposal {
	kept := &wire.HeldTimers{Height: w.ledger("a").Inspect().HeldTimers.GetHeight(), Prefixes: except}
	return &wire.Proposal{Change: &wire.Proposal_HeldTimers{HeldTimers: kept}}
}

// releaseTimers has ledger a release its held timers.
func (w cutWorld) releaseTimers(except ...string) {
	w.t.Helper()
	require.Empty(w.t, w.enact("a", w.releaseOf(except...)))
}

func (w *world) heldTimers() (names []string) {
	for _, timer := range w.timersOf("alice") {
		if timer.Refusal.GetCause() == string(reason.TimerHeld) {
			names = append(names, timer.Name)
		}
	}
	return names
}

// splitsTold counts the split events in alice's history, or in everyone's.
func (w *world) splitsTold(everyone bool) (count int) {
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if leaf.GetEvent().GetName() == request.SplitEvent && request.InHistory(leaf.Leaf, "alice", everyone) {
				count++
			}
		}
	}
	return count
}

func TestACutHoldsEveryTimerUntilItIsReleased(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at repaid 3000 [ add n 1 ] at owed 3000 [ add n 10 ] at renewed 3000 [ add n 5 ]"))
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("repay", "a", "cancel repaid"))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	require.Equal(t, []string{"owed", "renewed", "repaid"}, w.heldTimers())
	w.submit(w.call("renew", "a", "at renewed 3000 [ add n 100 ]"))
	w.live(35_000)
	require.Equal(t, "100", w.count("a"))
	require.Equal(t, []string{"owed", "repaid"}, w.heldTimers())
	require.Equal(t, []string{"s/"}, w.ledger("a").View().Timers.Held)
	require.Zero(t, w.ledger("a").View().WakeAtMs)

	require.Equal(t, reason.NotHeld, w.enact("a", w.releaseOf("repaid")))
	w.releaseTimers("s/repaid")
	w.live(5000)
	require.Equal(t, "110", w.count("a"))
	require.Equal(t, []string{"repaid"}, w.heldTimers())

	w.submit(w.call("repay", "a", "cancel repaid"))
	w.releaseTimers()
	w.live(5000)
	require.Equal(t, "110", w.count("a"))
	require.Empty(t, w.ledger("a").View().Timers.Held)
	w.requireNoTimers()
}

func TestATimerThatLevellingCommitsIsHeldToo(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "c", "call a [ at x 9000 [ add n 1 ] ]"))
	w.flow("c", "a")
	kept := w.ledger("a").Checkpoint()
	w.run()
	w.submit(w.call("repay", "a", "cancel x"))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.live(20_000)
	require.Equal(t, []string{"x"}, w.heldTimers())
	require.Equal(t, "0", w.count("a"))
}

func TestATimerIsHeldIfItsRemovalWasInDoubtAtAPeersCut(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 50000 [ add n 1 ]"))
	w.accept(must(w.ledger("d").Cut(w.ledger("d").Checkpoint(), ledger.CutTerms{})), "a", "b", "c")
	require.Empty(t, w.heldTimers())
	stale, kept := w.releaseOf(), w.ledger("c").Checkpoint()
	w.submit(w.call("sooner", "a", fmt.Sprintf("at x %d [ add n 1 ]", w.nowMs-testbed.StartMs+200)))
	w.submit(w.call("repay", "c", "call a [ cancel x ]"))
	w.flow("c", "a")
	w.cut["c>a"] = true
	w.pass(400)
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.outcomes["repay"].Status)
	require.Len(t, w.ledger("a").Holds("#timer/s/x", "a"), 1, "the firing should be waiting for its lock")
	file := must(w.ledger("c").Cut(kept, ledger.CutTerms{}))
	clear(w.cut)
	w.accept(file, "a", "b", "d")
	w.live(40_000)
	require.Empty(t, w.holds())
	require.Equal(t, "0", w.count("a"))
	require.Equal(t, []string{"x"}, w.heldTimers())
	require.Equal(t, reason.OtherHold, w.enact("a", stale))
}
