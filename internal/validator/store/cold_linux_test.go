package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// BenchmarkColdBlock reads a block's worth of records from a state that is in no cache, not even the operating system's.
func BenchmarkColdBlock(b *testing.B) {
	const blockReads = 150
	cargo := func(n int) string { return fmt.Sprintf("registry/cargo/c%09d", n) }
	o, random := options(b.TempDir(), nil), rand.New(rand.NewPCG(1, 1))
	o.CacheBytes = 16 << 20
	s := open(b, o)
	defer s.Close()
	loader := s.Load()
	for n := range *records {
		must(b, loader.Add([]byte(cargo(n)), fmt.Appendf(nil, `{"owner":"%x","lien":false,"version":0}`, random.Uint64())))
	}
	must(b, loader.Flush())
	must(b, s.Commit(s.Freeze(), []byte("record")))
	tables, _ := filepath.Glob(filepath.Join(o.Dir, "*.sst"))
	for name, ahead := range map[string]func([]string){"serial": func([]string) {}, "ahead": s.Prefetch} {
		b.Run(name, func(b *testing.B) {
			before := cpuTime(b)
			for b.Loop() {
				b.StopTimer()
				for _, path := range tables {
					file, err := os.Open(path)
					must(b, err)
					must(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
				}
				keys := make([]string, blockReads)
				for i := range keys {
					keys[i] = cargo(random.IntN(*records))
				}
				b.StartTimer()
				ahead(slices.Clone(keys))
				for _, key := range keys {
					if s.Get(key) == nil {
						b.Fatal(key, "is missing")
					}
				}
			}
			b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
