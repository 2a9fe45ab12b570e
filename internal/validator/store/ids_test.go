package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
)

var remembered = flag.Int("remembered", 500_000, "how many ids BenchmarkIDs keeps")

// BenchmarkIDs does what a root ledger does with ids once it has run for longer than their retention: for each new one
// that it looks for and adds, it reads and drops an old one.
func BenchmarkIDs(b *testing.B) {
	const callsPerCheckpoint, memoBytes, uniqueBytes = 20_000, 450, 100
	for name, next := range map[string]func() (uuid.UUID, error){"random": uuid.NewRandom, "ordered": uuid.NewV7} {
		b.Run(name, func(b *testing.B) {
			s := open(b, options(b.TempDir(), nil))
			defer s.Close()
			committed := make(chan error, 1)
			committed <- nil
			random, keys := rand.NewChaCha8([32]byte{}), make([]string, *remembered)
			call := func(n int) {
				id, err := next()
				must(b, err)
				key, old := fmt.Sprintf("#i/inst%02d/%s", n%40, id), &keys[n%len(keys)]
				if s.Get(key) != nil || *old != "" && s.Get(*old) == nil {
					b.Fatal("a wrong answer for", key, "or", *old)
				}
				if *old != "" {
					s.Delete(*old)
				}
				memo := make([]byte, memoBytes)
				_, _ = random.Read(memo[:uniqueBytes])
				s.Set(key, memo)
				if *old = key; n%callsPerCheckpoint == 0 {
					must(b, <-committed)
					writes := s.Freeze()
					go func() { committed <- s.Commit(writes, []byte("record")) }()
				}
			}
			for n := range keys {
				call(n)
			}
			before := cpuTime(b)
			for n := 0; b.Loop(); n++ {
				call(n)
			}
			must(b, <-committed)
			b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(s.DiskBytes()>>20), "MiB")
		})
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
