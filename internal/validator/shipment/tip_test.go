package shipment

import (
	"slices"
	"testing"
)

func TestTheLastTipOfEachEpochIsKept(t *testing.T) {
	t.Parallel()
	var c Contents
	for height, epoch := range []uint64{0, 0, 1, 3, 3, 3, 3} {
		c.tips = append(c.tips, tip{Point: Point{Epoch: epoch, Height: uint64(height)}})
	}
	if spent := c.spentTips(); !slices.Equal(spent, []string{c.tips[0].name(), c.tips[3].name(), c.tips[4].name()}) {
		t.Error("it would delete", spent)
	}
}
