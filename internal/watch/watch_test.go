package watch

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

func TestDoubtsAddUpEachWayWithoutOverflow(t *testing.T) {
	reservation := func(amount, ageMs int64) *wire.HoldDetail {
		return &wire.HoldDetail{Key: "fund/main", Root: "cash", Mode: "reservation", Amount: amount, AgeMs: ageMs}
	}
	queued := reservation(-7, 9000)
	queued.Queued = true
	doubts := sum("pool", []*wire.HoldDetail{
		reservation(math.MinInt64, 3000), reservation(-2, 4000), reservation(5, 2000), reservation(-7, 1999), queued,
		{Key: "fund/loan", Root: "cash", Mode: "insert", AgeMs: 2500},
	}, 2*time.Second)
	const want = "{cash pool/fund/loan insert 1 0 0 2500} {cash pool/fund/main reservation 3 9223372036854775810 5 4000}"
	if got := fmt.Sprintf("%v %v", *doubts[0], *doubts[1]); len(doubts) != 2 || got != want {
		t.Errorf("got %s in %d lines, want %s", got, len(doubts), want)
	}
}

func TestTwoLiarsCannotChooseTheWitness(t *testing.T) {
	for _, heights := range [][]int{{900, 10, 901, 11, 12}, {0, 10, 0, 11, 12}, {0, 10, 900, 11, 12, 12, 10}} {
		if got := thirdHighest(heights, cmp.Compare); got < 10 || got > 12 {
			t.Errorf("took %d from %v", got, heights)
		}
	}
}
