package store_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/store"
)

var (
	records = flag.Int("records", 1_000_000, "how many records BenchmarkSale stores")
	sales   = flag.Int("sales", 20_000, "how many sales BenchmarkSale has in a checkpoint")
)

// BenchmarkSale does what a root ledger does for a sale: it reads and rewrites a record drawn evenly from all of them,
// and adds an id and its outcome.
func BenchmarkSale(b *testing.B) {
	const outcomeBytes, uniqueWords, pageOutcomes = 350, 12, 23
	cargo := func(n int) string { return fmt.Sprint("registry/cargo/c", n) }
	owned := func(n int) []byte {
		return fmt.Appendf(nil, `{"owner":"inst%02d:%d","lien":false,"version":0}`, n%40, n%100_000)
	}
	o := options(b.TempDir(), nil)
	s, err := store.Open(o)
	must(b, err)
	began := time.Now()
	for n := range *records {
		s.Set(cargo(n), owned(n))
		must(b, s.Spill())
	}
	must(b, s.Settle(b.Context()))
	must(b, s.Commit(s.Freeze(), []byte("record")))
	must(b, s.Close())
	loaded := time.Now()
	s = open(b, o)
	opened := time.Now()
	defer s.Close()

	committed := make(chan error, 1)
	committed <- nil
	random, page := rand.New(rand.NewPCG(1, 1)), make([]byte, 0, pageOutcomes*outcomeBytes)
	before := cpuTime(b)
	for sale := 0; b.Loop(); sale++ {
		key, id := cargo(random.IntN(*records)), fmt.Sprintf("#i/inst%02d/d%09d", sale%40, sale)
		if s.Get(key) == nil {
			b.Fatal("a wrong answer for", key)
		}
		s.Set(key, owned(sale))
		for range uniqueWords {
			page = binary.LittleEndian.AppendUint64(page, random.Uint64())
		}
		page = append(page, make([]byte, outcomeBytes-8*uniqueWords)...)
		if s.Set(id, fmt.Appendf(nil, "%07d", sale)); len(page) == cap(page) {
			s.Set(fmt.Sprintf("#p/%016x", sale), page)
			page = page[:0]
		}
		if sale%*sales == 0 {
			must(b, <-committed)
			writes := s.Freeze()
			go func() { committed <- s.Commit(writes, []byte("record")) }()
		}
	}
	must(b, <-committed)
	b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(loaded.Sub(began).Seconds(), "s/load")
	b.ReportMetric(opened.Sub(loaded).Seconds(), "s/open")
	b.ReportMetric(float64(s.DiskBytes()>>20), "MiB")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
