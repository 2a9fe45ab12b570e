package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"harbourline.example/calltree/internal/validator/store"
)

// coldBlockReads is about what one block of the standard mix reads.
const coldBlockReads = 150

// registry is a store of cargoes that can be dropped from the operating system's cache.
type registry struct {
	*store.Store
	tables  []string
	cargoes int
	random  *rand.Rand
}

func coldCargo(n int) string { return fmt.Sprintf("registry/cargo/c%09d", n) }

func newRegistry(t testing.TB, files vfs.FS, cargoes int) *registry {
	o := options(t.TempDir(), files)
	o.CacheBytes = 16 << 20
	r := &registry{Store: open(t, o), cargoes: cargoes, random: rand.New(rand.NewPCG(1, 1))}
	t.Cleanup(func() { r.Close() })
	loader := r.Load()
	for n := range cargoes {
		must(t, loader.Add([]byte(coldCargo(n)), fmt.Appendf(nil, `{"owner":"%x","lien":false,"version":0}`, r.random.Uint64())))
	}
	must(t, loader.Flush())
	must(t, r.Commit(r.Freeze(), []byte("record")))
	r.tables, _ = filepath.Glob(filepath.Join(o.Dir, "*.sst"))
	return r
}

func (r *registry) coldKeys(t testing.TB) []string {
	for _, path := range r.tables {
		file, err := os.Open(path)
		must(t, err)
		must(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
	keys := make([]string, coldBlockReads)
	for i := range keys {
		keys[i] = coldCargo(r.random.IntN(r.cargoes))
	}
	return keys
}

func (r *registry) readAll(t testing.TB, keys []string) {
	for _, key := range keys {
		if r.Get(key) == nil {
			t.Fatal(key, "is missing")
		}
	}
}

// queueFS counts the reads that the disk has been asked for, and that nobody is waiting for yet.
type queueFS struct {
	vfs.FS
	queued, longest atomic.Int64
}

type queueFile struct {
	vfs.File
	*queueFS
}

func (q *queueFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := q.FS.Open(name, options...)
	return queueFile{file, q}, err
}

func (f queueFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f queueFile) Prefetch(offset, length int64) error {
	f.longest.Store(max(f.longest.Load(), f.queued.Add(1)))
	return f.File.Prefetch(offset, length)
}

func (f queueFile) ReadAt(p []byte, offset int64) (int, error) {
	f.queued.Store(max(f.queued.Load()-1, 0))
	return f.File.ReadAt(p, offset)
}

func TestOneCoreKeepsManyReadsAtTheDisk(t *testing.T) {
	files := &queueFS{FS: vfs.Default}
	r := newRegistry(t, files, 200_000)
	keys := r.coldKeys(t)
	table, err := os.Open(r.tables[0])
	must(t, err)
	defer table.Close()
	if _, err := unix.Preadv2(int(table.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("this file system cannot say that a read would wait")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r.FindDiskSlow()
	r.Prefetch(slices.Clone(keys))
	if longest := files.longest.Load(); longest < 8 {
		t.Errorf("at most %d of %d reads were under way at once", longest, len(keys))
	}
	r.readAll(t, keys)
}

// BenchmarkColdBlock reads a block's worth of records from a state that is in no cache, not even the operating system's.
func BenchmarkColdBlock(b *testing.B) {
	r := newRegistry(b, nil, *records)
	for name, ahead := range map[string]func([]string){"serial": func([]string) {}, "ahead": r.Prefetch} {
		b.Run(name, func(b *testing.B) {
			before := cpuTime(b)
			for b.Loop() {
				b.StopTimer()
				keys := r.coldKeys(b)
				b.StartTimer()
				ahead(slices.Clone(keys))
				r.readAll(b, keys)
			}
			b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
