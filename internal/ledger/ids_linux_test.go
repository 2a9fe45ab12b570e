package ledger_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// BenchmarkIDs runs a ledger on disk past its retention, so that one id grows old for each new one. Half are UUIDv7s.
// An operation is a block.
func BenchmarkIDs(b *testing.B) {
	const calls, blockMs, retentionMs = 150, 50, 120_000
	w := newWorld(b, "", &wire.Limits{IdRetentionMs: retentionMs})
	disk := must(store.Open(store.Options{Dir: b.TempDir(), Log: slog.New(slog.DiscardHandler)}))
	defer disk.Close()
	config := w.ledger("a").Config
	config.Store = disk
	l := must(ledger.New(config))
	var serial int
	var preparing, executing, longest time.Duration
	block := func() {
		began := threadTime()
		w.nowMs += blockMs
		payload := &wire.Payload{Version: limits.Format, Readings: w.ledger("a").Readings(w.nowMs)}
		for range calls {
			serial++
			id := []string{fmt.Sprint("d", serial), uuidAt(w.nowMs-limits.IDGraceMs, serial)}[serial%2]
			call := w.call(id, "a", "")
			call.ExpiresMs = w.nowMs + 1000
			payload.Calls = append(payload.Calls, testbed.SignCall(call, 1))
		}
		decoded := ledger.Decode(testbed.Consortium, "a", testbed.Encode(payload), testbed.Verifier{})
		ready := threadTime()
		result := must(l.Execute(decoded))
		took := threadTime() - ready
		preparing, executing, longest = preparing+ready-began, executing+took, max(longest, took)
		if result.Started != calls {
			b.Fatalf("%d calls started", result.Started)
		}
		if result.Checkpoint && disk.Commit(disk.Freeze(), l.Save()) != nil {
			b.Fatal(disk.Err())
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for range 5 * retentionMs / blockMs / 4 {
		block()
	}
	preparing, executing, longest = 0, 0, 0
	before := usedTime(syscall.RUSAGE_SELF)
	for b.Loop() {
		block()
	}
	b.ReportMetric(float64(executing)/float64(b.N*calls), "executing-ns/call")
	b.ReportMetric(float64(usedTime(syscall.RUSAGE_SELF)-before-preparing)/float64(b.N*calls), "cpu-ns/call")
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
	b.ReportMetric(float64(disk.DiskBytes()>>20), "MiB")
}

func threadTime() time.Duration { return usedTime(syscall.RUSAGE_THREAD) }

func usedTime(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
