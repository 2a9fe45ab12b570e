package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestABusyLedgerMakesFewerCheckpoints(t *testing.T) {
	const seconds = 48
	for recordBytes, beatMs := range map[int]int{100: limits.CheckpointEveryMs, 50_000: limits.BusyCheckpointMs} {
		w := newWorld(t, "", nil)
		w.submit(w.fresh("first", "a", ""))
		made := 0
		for n := range seconds {
			w.nowMs += 1000
			if w.submit(w.fresh(fmt.Sprint("t", n), "a", "put k "+strings.Repeat("x", recordBytes))); w.executed[n+1].result.Checkpoint {
				made++
			}
		}
		// The first interval is cut short, and may end before the ledger counts as busy.
		if want := seconds * 1000 / beatMs; made < want || made > want+1 {
			t.Errorf("writing %d bytes a second made %d checkpoints, not %d", recordBytes, made, want)
		}
	}
}

func TestNoCheckpointFollowsCloselyOnThatOfARotation(t *testing.T) {
	for phaseMs := int64(0); phaseMs < limits.CheckpointEveryMs; phaseMs += 1000 {
		w := newWorld(t, "", nil)
		w.submit(w.fresh("first", "a", ""))
		w.nowMs += phaseMs
		rotation := &wire.Rotation{Seat: 2, Newcomer: testbed.Validator("new")}
		w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}})
		waitedMs := 0
		for made := false; !made && waitedMs <= 2*limits.CheckpointEveryMs; made = w.executed[len(w.executed)-1].result.Checkpoint {
			w.nowMs, waitedMs = w.nowMs+1000, waitedMs+1000
			w.submit(w.fresh(fmt.Sprint("t", waitedMs), "a", ""))
		}
		if waitedMs <= limits.CheckpointEveryMs || waitedMs > 2*limits.CheckpointEveryMs {
			t.Errorf("the next checkpoint came after %d ms", waitedMs)
		}
	}
}
