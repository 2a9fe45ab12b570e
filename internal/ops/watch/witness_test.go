package watch

import (
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestHoldsAgeWhileTheirLedgerStandsWhateverTwoClocksSay(t *testing.T) {
	for _, clocksMs := range [][]int64{
		{41_000, 41_000, 41_000},
		{9e9, 41_000, 9e9, 41_000, 41_000},
		{0, 41_000, 0, 41_000, 41_000},
	} {
		var witnesses []Witness
		for _, clockMs := range clocksMs {
			root := &wire.RootHolds{OldestMs: 500, All: &wire.HoldCounts{Locks: 3}, Old: &wire.HoldCounts{}}
			witnesses = append(witnesses, Witness{Inspection: &wire.Inspection{
				TimeMs: 10_000, ClockMs: clockMs, Roots: []*wire.RootHolds{root},
			}})
		}
		w := choose(seven.Set(), witnesses)
		holds, _ := w.aged(&wire.HoldsResponse{Holds: []*wire.HoldDetail{{AgeMs: 200}}}, nil)
		if root := w.Roots[0]; root.OldestMs != 31_500 || root.Old.Locks != 3 || holds[0].AgeMs != 31_200 {
			t.Errorf("with the clocks %v: %v and %v", clocksMs, root, holds)
		}
	}
}
