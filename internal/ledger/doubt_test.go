package ledger_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// BenchmarkBlockWithHoldsInDoubt is an empty block on a ledger that keeps 180,000 holds for a root which it no longer hears.
func BenchmarkBlockWithHoldsInDoubt(b *testing.B) {
	const blocks, treesInBlock = 120, 300
	w := newWorld(b, "", &wire.Limits{Trees: 1 << 20, BytesPerRoot: 1 << 30, StreamWindowBytes: 1 << 30, BlockSteps: 1 << 24})
	root, holder := w.ledger("a"), w.ledger("b")
	for block := range blocks {
		var calls []*wire.Call
		for n := range treesInBlock {
			id := fmt.Sprint(block, "-", n)
			script := fmt.Sprintf("call b [ put a%[1]s v put b%[1]s v put c%[1]s v put d%[1]s v put e%[1]s v ]", id)
			calls = append(calls, w.call(id, "a", script))
		}
		w.submit(calls...)
		w.deliver(root, holder)
	}
	w.ledgers, w.executed, w.log = []*testbed.Ledger{holder}, nil, nil
	block := func() {
		w.nowMs += limits.SweepMs
		if _, err := holder.Execute(&wire.Payload{Readings: holder.Readings(w.nowMs)}); err != nil {
			b.Fatal(err)
		}
	}
	var slowest time.Duration
	for range 400 {
		block()
		slowest = max(slowest, holder.Executing)
	}
	for b.Loop() {
		block()
	}
	began, saved := time.Now(), len(holder.Save())
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "checkpoint-ms")
	b.ReportMetric(float64(saved)/1e6, "checkpoint-MB")
	b.ReportMetric(float64(slowest.Milliseconds()), "slowest-ms")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(holder.Inspect().Roots[0].All.Inserts), "holds")
}
