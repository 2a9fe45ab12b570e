package archive_test

import (
	"testing"
	"testing/synctest"

	"harbourline.example/calltree/internal/testing/knownbug"
)

func TestTheStartOfAGapIsFilledThoughNobodyHasItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { knownbug.Expect(t, copiedBelowALoss(t, handover, 20), "it lacks block 11,") })
}

// Their epoch has ended among the blocks that everyone has lost, so nothing tells them from blocks that retired keys made up.
func TestBlocksAreCopiedThoughTheirAnchorsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { knownbug.Expect(t, copiedBelowALoss(t, 0, 30), "it lacks block 11,") })
}
