//go:build unix

package cost

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

func TestABatchOfTinyProofsCostsNoMoreThanItIsCharged(t *testing.T) {
	w := newWorld(planned{new(int)})
	w.forge(&ledgerpb.Batch{Proofs: slices.Repeat([][]byte{{1}}, 60_000)})
	if took := w.end("60,000 proofs"); took.memory > limit {
		t.Error(took)
	}
}

func TestABatchOfTinyStepsOfLevellingCostsNoMoreThanItIsCharged(t *testing.T) {
	for _, step := range [][]byte{{}, {1}} {
		w := newWorld(planned{new(int)})
		w.forge(&ledgerpb.Batch{Levelling: slices.Repeat([][]byte{step}, 60_000)})
		if took := w.end("60,000 steps"); took.memory > limit {
			t.Error(took)
		}
	}
}
