package workload_test

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/scenario/inmemory"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// BenchmarkExecuteDeal is what one replica of each ledger spends on decoding and executing a deal of the standard mix,
// without real signatures, disks or sockets.
func BenchmarkExecuteDeal(b *testing.B) {
	const rate = 20_000
	mix := workload.Standard()
	mix.Rate, mix.Duration, mix.Accounts, mix.Reads = rate, time.Duration(b.N)*time.Second/rate+time.Millisecond, 10_000, 0
	run, err := inmemory.New(mix)
	if err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	b.ResetTimer()
	var sent, stated int
	var decoding, executing time.Duration
	byLedger := map[string]time.Duration{}
	err = run.Finish(func(l *testbed.Ledger, payload *wire.Payload) (*ledger.Result, error) {
		result, err := l.Execute(payload)
		if err != nil {
			return nil, err
		}
		decoding, executing = decoding+l.Decoding, executing+l.Executing
		byLedger[l.Name] += l.Executing
		for _, batch := range result.Batches {
			sent += len(batch.Bytes)
		}
		for _, leaf := range result.Leaves {
			stated += len(leaf.Bytes)
		}
		return result, nil
	})
	if err != nil {
		b.Fatal(err)
	}
	for unit, total := range map[string]float64{
		"stream-B/op": float64(sent), "leaf-B/op": float64(stated),
		"decode-ns/op": float64(decoding), "execute-ns/op": float64(executing),
		"cash-ns/op": float64(byLedger["cash"]), "title-ns/op": float64(byLedger["title"]),
	} {
		b.ReportMetric(total/float64(b.N), unit)
	}
}
