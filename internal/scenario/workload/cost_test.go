package workload_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// BenchmarkExecuteDeal is what one replica of each ledger spends on decoding and executing a deal of the standard mix,
// without real signatures, disks or sockets.
func BenchmarkExecuteDeal(b *testing.B) {
	const rate, blockMs = 20_000, 25
	mix := workload.Standard()
	mix.Rate, mix.Duration, mix.Accounts, mix.Reads = rate, time.Duration(b.N)*time.Second/rate+time.Millisecond, 10_000, 0
	load, err := mix.Generate()
	if err != nil {
		b.Fatal(err)
	}
	ledgers := inMemory(b, load.Genesis)
	type slot struct {
		round  int64
		ledger string
	}
	calls, unanswered := map[slot][][]byte{}, 0
	for line, err := range load.Lines {
		if err != nil {
			b.Fatal(err)
		}
		call := &wire.Call{Method: line.Call, Args: line.Args, Signers: line.Signers, Id: line.ID}
		call.ExpiresMs = testbed.StartMs + 3600_000
		at := slot{int64(line.AtMs) / blockMs, workload.LedgerOf(line.Call)}
		calls[at] = append(calls[at], testbed.SignCall(call, 1))
		unanswered++
	}
	b.ReportAllocs()
	b.ResetTimer()
	var sent, stated int
	var decoding, executing time.Duration
	byLedger := map[string]time.Duration{}
	for round := int64(0); unanswered > 0; round++ {
		payloads := make([]*wire.Payload, len(ledgers))
		for i, l := range ledgers {
			payloads[i] = &wire.Payload{Readings: l.Readings(testbed.StartMs + round*blockMs), Calls: calls[slot{round, l.Name}]}
			payloads[i].Deliveries = l.Undelivered(ledgers)
		}
		for i, l := range ledgers {
			result, err := l.Execute(payloads[i])
			if err != nil {
				b.Fatal(err)
			}
			decoding, executing = decoding+l.Decoding, executing+l.Executing
			byLedger[l.Name] += l.Executing
			for _, batch := range result.Batches {
				sent += len(batch.Bytes)
			}
			for _, leaf := range result.Leaves {
				stated += len(leaf.Bytes)
				if outcome := leaf.GetOutcome(); outcome != nil {
					if unanswered--; contract.Retryable(outcome.GetFault().GetCode()) {
						b.Fatal(outcome)
					}
				}
			}
		}
	}
	for unit, total := range map[string]float64{
		"stream-B/op": float64(sent), "leaf-B/op": float64(stated),
		"decode-ns/op": float64(decoding), "execute-ns/op": float64(executing),
		"cash-ns/op": float64(byLedger["cash"]), "title-ns/op": float64(byLedger["title"]),
	} {
		b.ReportMetric(total/float64(b.N), unit)
	}
}

func inMemory(b *testing.B, genesis workload.Genesis) []*testbed.Ledger {
	config := testbed.Config{Members: workload.Members}
	for _, name := range genesis.Ledgers() {
		other := func(d contract.Definition) bool { return d.Name != harbourline.ContractOf(name) }
		each := testbed.LedgerConfig{Name: name, State: map[string][]byte{}}
		each.Contracts = slices.DeleteFunc(harbourline.Contracts(), other)
		for key := range genesis.Keys(name) {
			each.State[strings.TrimPrefix(key, name+"/")], _ = json.Marshal(genesis.Value(key))
		}
		config.Ledgers = append(config.Ledgers, each)
	}
	ledgers, err := testbed.New(config)
	if err != nil {
		b.Fatal(err)
	}
	return ledgers
}
