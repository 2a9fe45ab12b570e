package simplex_test

import (
	"testing"

	"harbourline.example/calltree/internal/order/ordertest"
	"harbourline.example/calltree/internal/order/simplex"
)

func TestConformance(t *testing.T) { ordertest.Run(t, simplex.New) }

func TestAnUndisturbedLeaderStays(t *testing.T) { ordertest.RunUndisturbed(t, simplex.New) }

func BenchmarkBlock(b *testing.B) { ordertest.Benchmark(b, simplex.New) }
