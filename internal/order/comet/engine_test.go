package comet

import (
	"testing"

	"harbourline.example/calltree/internal/order/ordertest"
)

// The bus is shared. If a test on a clock of its own were the first to ask for it, no other could use its channels.
var _ = closedBus()

func TestConformance(t *testing.T) { ordertest.Run(t, New) }

func TestAnUndisturbedLeaderStays(t *testing.T) { ordertest.RunUndisturbed(t, New) }

func BenchmarkBlocks(b *testing.B) { ordertest.Benchmark(b, New) }
