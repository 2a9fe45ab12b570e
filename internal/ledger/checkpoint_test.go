package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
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
