package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/store"
)

var records = flag.Int("records", 1_000_000, "how many records BenchmarkSale stores")

// BenchmarkSale does what a root ledger does for a sale: it reads and rewrites a record drawn evenly from all of them,
// and looks for an id that is not there, and adds it.
func BenchmarkSale(b *testing.B) {
	const salesPerCheckpoint = 20_000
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
	random, outcome := rand.New(rand.NewPCG(1, 1)), make([]byte, 200)
	for sale := 0; b.Loop(); sale++ {
		key, id := cargo(random.IntN(*records)), fmt.Sprintf("#i/inst%02d/%x", sale%40, random.Uint64())
		if s.Get(key) == nil || s.Get(id) != nil {
			b.Fatal("a wrong answer for", key, "or", id)
		}
		s.Set(key, owned(sale))
		s.Set(id, outcome)
		if sale%salesPerCheckpoint == 0 {
			must(b, <-committed)
			writes := s.Freeze()
			go func() { committed <- s.Commit(writes, []byte("record")) }()
		}
	}
	must(b, <-committed)
	b.ReportMetric(loaded.Sub(began).Seconds(), "s/load")
	b.ReportMetric(opened.Sub(loaded).Seconds(), "s/open")
	b.ReportMetric(float64(s.DiskBytes()>>20), "MiB")
}
