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

func TestNeitherALaggardNorABoasterIsTakenForCurrent(t *testing.T) {
	for _, c := range []struct {
		heights []uint64
		// want is zero for a refusal.
		want uint64
	}{
		{[]uint64{900, 10, 900}, 0},
		{[]uint64{10, 10, 0, 0}, 0},
		{[]uint64{10, 900, 10, 0, 0}, 900},
		{[]uint64{900, 9e9, 10, 900, 9e9, 10, 900}, 900},
	} {
		var witnesses []Witness
		for _, height := range c.heights {
			witnesses = append(witnesses, Witness{Inspection: &wire.Inspection{Height: height}})
		}
		if w, err := levelWithQuorum(seven.Set(), witnesses); w.GetHeight() != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("of the heights %v: got %d, %v", c.heights, w.GetHeight(), err)
		}
	}
}
