package comet

import (
	"testing"

	"harbourline.example/calltree/internal/order/ordertest"
)

func TestConformance(t *testing.T) { ordertest.Run(t, New) }

func BenchmarkBlocks(b *testing.B) { ordertest.Benchmark(b, New) }
