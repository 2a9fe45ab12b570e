package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Commits and prefetches run beside the reads, as in a validator. The small cache goes round many times.
func TestReadingAheadNeverBringsBackAnOldValue(t *testing.T) {
	const keys = 300
	for _, cacheBytes := range []int64{1 << 17, 0} {
		o := options("", vfs.NewMem())
		o.CacheBytes = cacheBytes
		s := open(t, o)
		var stopped atomic.Bool
		var committing, prefetching sync.WaitGroup
		prefetching.Go(func() {
			for random := rand.New(rand.NewPCG(1, 1)); !stopped.Load(); {
				var guesses []string
				for range 40 {
					guesses = append(guesses, fmt.Sprint(random.IntN(keys)))
				}
				s.Prefetch(guesses)
			}
		})
		random, want := rand.New(rand.NewPCG(2, 2)), map[string][]byte{}
		for step := range 30_000 {
			key := fmt.Sprint(random.IntN(keys))
			if got := s.Get(key); !bytes.Equal(got, want[key]) || (got == nil) != (want[key] == nil) {
				t.Fatalf("step %d: %s is %.20q, want %.20q", step, key, got, want[key])
			}
			switch size := []int{0, 1, 1, 9, 9, 900}[random.IntN(6)]; random.IntN(8) {
			case 0:
				delete(want, key)
				s.Delete(key)
			case 1, 2:
				want[key] = append([]byte{}, bytes.Repeat(fmt.Appendf(nil, "%05d", step), size)...)
				s.Set(key, want[key])
			}
			if step%100 == 0 {
				committing.Wait()
				writes := s.Freeze()
				committing.Go(func() { _ = s.Commit(writes, []byte("r")) })
			}
		}
		committing.Wait()
		must(t, s.Err())
		must(t, s.Close())
		stopped.Store(true)
		prefetching.Wait()
	}
}

func TestAKeyOrItsAbsenceIsReadFromDiskOnce(t *testing.T) {
	s := open(t, options("", vfs.NewMem()))
	defer s.Close()
	s.Set("there", []byte("1"))
	must(t, s.Commit(s.Freeze(), []byte("r")))
	s.Prefetch([]string{"there", "#absent"})
	before := s.Waited()
	for n := range 3 {
		if s.Get("there") == nil || s.Get("#absent") != nil {
			t.Fatal("a wrong answer")
		}
		s.Set("there", bytes.Repeat([]byte("2"), n))
		must(t, s.Commit(s.Freeze(), []byte("r")))
	}
	if s.Waited() != before {
		t.Error("the disk was read again")
	}
}

// Each commit fills a memtable. Pebble stops writes once level 0 is 32 tables deep, and only the end
// of a compaction starts one that had to wait.
func TestCompactionsKeepUpWithoutATimer(t *testing.T) {
	o := options("", vfs.NewMem())
	o.CacheBytes = 1 << 20
	s := open(t, o)
	defer s.Close()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<10)
	for range 200 {
		for range 200 {
			_, _ = random.Read(value)
			s.Set(string(value[:2]), value)
		}
		must(t, s.Commit(s.Freeze(), []byte("r")))
	}
	if !bytes.Equal(s.Get(string(value[:2])), value) {
		t.Error("the last write is lost")
	}
}

func TestManyKeysOfEveryShapeReachTheirTables(t *testing.T) {
	s := open(t, options("", vfs.NewMem()))
	defer s.Close()
	random, want := rand.New(rand.NewPCG(3, 3)), model{}
	for n := range 40_000 {
		key := []string{"", "a/", "b/long/shared/prefix/", "c\x00\x00\x00\x00"}[n%4]
		for range 1 + random.IntN(9) {
			key += []string{"\x00", "/", "x", "\xff"}[random.IntN(4)]
		}
		want[key] = string(make([]byte, random.IntN(200)+n%5000/4999*100_000))
		s.Set(key, []byte(want[key]))
	}
	must(t, s.Commit(s.Freeze(), []byte("r")))
	wantSnapshot(t, s.Snapshot(), want)
}

func TestANewKeyIsKnownToBeNewWithoutTheDisk(t *testing.T) {
	o := options("", vfs.NewMem())
	s := open(t, o)
	loader := s.Load()
	must(t, loader.Add([]byte("contract/loaded"), []byte("1")))
	must(t, loader.Flush())
	for _, written := range []string{"contract/first", "contract/second"} {
		s.Set(written, []byte{})
		must(t, s.Commit(s.Freeze(), []byte("r")))
		before := s.Waited()
		if s.Get("contract/new") != nil || s.Waited() != before {
			t.Error("the disk was asked for a key that was never written")
		}
		for _, key := range []string{"contract/loaded", "contract/first", written} {
			if s.Get(key) == nil {
				t.Errorf("%s is missing", key)
			}
		}
		must(t, s.Close())
		s = open(t, o)
	}
	must(t, s.Close())
}

func TestASmallStateIsInMemoryFromTheStart(t *testing.T) {
	o := options("", vfs.NewMem())
	s := open(t, o)
	s.Set("contract/key", []byte("1"))
	must(t, s.Commit(s.Freeze(), []byte("r")))
	must(t, s.Close())
	s = open(t, o)
	defer s.Close()
	if string(s.Get("contract/key")) != "1" || s.Waited() > 0 {
		t.Error("the key was not in the cache")
	}
}
