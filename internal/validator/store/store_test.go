package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator/store"
)

func options(dir string, fs vfs.FS) store.Options {
	return store.Options{Dir: dir, FS: fs, Log: slog.New(slog.DiscardHandler), Failed: func(error) {}}
}

func open(t testing.TB, options store.Options) *store.Store {
	t.Helper()
	s, err := store.Open(options)
	must(t, err)
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type model map[string]string

func (m model) scan(prefix, after string) (entries []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(key, prefix) && key > after {
			entries = append(entries, key+"="+m[key])
		}
	}
	return entries
}

func collect(entries *[]string) func(string, []byte) bool {
	return func(key string, value []byte) bool {
		*entries = append(*entries, key+"="+string(value))
		return true
	}
}

func wantSnapshot(t *testing.T, snapshot *store.Snapshot, want model) {
	t.Helper()
	defer snapshot.Close()
	var got []string
	must(t, snapshot.Scan("", "", collect(&got)))
	if !slices.Equal(got, want.scan("", "")) {
		t.Fatalf("the snapshot has %q, want %q", got, want.scan("", ""))
	}
}

// Reads agree with a map through any mix of layers, and a power cut leaves exactly the last committed checkpoint.
func TestStoreMatchesModelThroughPowerCuts(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runModel(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runModel(t *testing.T, random *rand.Rand) {
	text := func(least, most int) string {
		letters := make([]byte, least+random.IntN(most-least+1))
		for i := range letters {
			letters[i] = "ab/\x00\xff"[random.IntN(5)]
		}
		return string(letters)
	}
	type checkpoint struct {
		writes *store.Frozen
		state  model
		record string
	}
	fs := vfs.NewCrashableMem()
	s := open(t, options("", fs))
	present, durable := model{}, checkpoint{state: model{}}
	var frozen []checkpoint
	for step := range 1500 {
		switch key, dice := text(1, 3), random.IntN(100); {
		case dice < 30:
			present[key] = text(0, 2)
			s.Set(key, []byte(present[key]))
		case dice < 45:
			delete(present, key)
			s.Delete(key)
		case dice < 50:
			s.Prefetch([]string{key, text(1, 3), key})
		case dice < 75:
			want, exists := present[key]
			if got := s.Get(key); (got != nil) != exists || string(got) != want {
				t.Fatalf("step %d: %q is %q, want %q (exists: %v)", step, key, got, want, exists)
			}
		case dice < 88:
			prefix, after := text(0, 2), text(0, 3)
			var got []string
			s.Scan(prefix, after, collect(&got))
			if want := present.scan(prefix, after); !slices.Equal(got, want) {
				t.Fatalf("step %d: scan of %q after %q gave %q, want %q", step, prefix, after, got, want)
			}
		case dice < 92:
			// A large record has a file of its own, and large writes go straight into tables.
			record := fmt.Sprint(step) + strings.Repeat(" ", random.IntN(2)<<17)
			if random.IntN(3) == 0 {
				s.Set("gone", make([]byte, 2<<20))
				s.Delete("gone")
			}
			frozen = append(frozen, checkpoint{s.Freeze(), maps.Clone(present), record})
		case dice < 97 && len(frozen) > 0:
			durable, frozen = frozen[0], frozen[1:]
			must(t, s.Commit(durable.writes, []byte(durable.record)))
		case dice < 99:
			old, then, saved := s.Present(), maps.Clone(present), s.Snapshot()
			s.Delete(key)
			delete(present, key)
			wantSnapshot(t, old, then)
			wantSnapshot(t, saved, durable.state)
		default:
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			must(t, s.Close())
			s, present, frozen = open(t, options("", fs)), maps.Clone(durable.state), nil
			if record, err := s.Record(); err != nil || string(record) != durable.record {
				t.Fatalf("step %d: the record is %.9q, %v; want %.9q", step, record, err, durable.record)
			}
		}
	}
	must(t, s.Close())
}

func TestScanMayDeleteWhatItYields(t *testing.T) {
	s := open(t, options("", vfs.NewMem()))
	defer s.Close()
	for i := range 100 {
		s.Set(fmt.Sprintf("k%02d", i*37%100), []byte("v"))
		if i == 50 {
			must(t, s.Commit(s.Freeze(), []byte("r")))
		}
	}
	seen := 0
	s.Scan("k", "", func(key string, _ []byte) bool {
		s.Delete(key)
		seen++
		return seen < 99
	})
	var left []string
	s.Scan("", "", collect(&left))
	if !slices.Equal(left, []string{"k99=v"}) {
		t.Fatalf("left %q", left)
	}
}

// fill spills more than a memtable holds, so that most of it is in tables.
func fill(t *testing.T, s *store.Store) (keys int) {
	random := rand.NewChaCha8([32]byte{})
	for ; keys < 6000; keys++ {
		value := make([]byte, 4<<10)
		_, _ = random.Read(value)
		s.Set(fmt.Sprint(keys), value)
		must(t, s.Spill())
	}
	return keys
}

func TestUnfinishedLoadHasNoRecord(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, options("", fs))
	fill(t, s)
	must(t, s.Close())
	s = open(t, options("", fs))
	defer s.Close()
	if record, err := s.Record(); record != nil || err != nil || s.Get("0") == nil {
		t.Fatalf("record %q, error %v, first key spilled: %v", record, err, s.Get("0") != nil)
	}
}

func TestDamageIsReportedAndNeverReturnedAsData(t *testing.T) {
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for name, c := range map[string]struct {
		files  string
		damage func(string) error
	}{
		"flipped table":    {"*.sst", flip},
		"missing table":    {"*.sst", os.Remove},
		"short table":      {"*.sst", func(path string) error { return os.Truncate(path, 100) }},
		"flipped record":   {"record-*", flip},
		"missing record":   {"record-*", os.Remove},
		"missing manifest": {"MANIFEST-*", os.Remove},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := open(t, options(dir, nil))
			keys := fill(t, s)
			must(t, s.Commit(s.Freeze(), make([]byte, 1<<20)))
			must(t, s.Close())
			must(t, open(t, options(dir, nil)).Close()) // Opening moves the log into a table.
			paths, _ := filepath.Glob(filepath.Join(dir, c.files))
			for _, path := range paths {
				must(t, c.damage(path))
			}
			if err := readAll(options(dir, nil), keys); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("got %v, want damage", err)
			}
		})
	}
}

func readAll(options store.Options, keys int) (err error) {
	s, err := store.Open(options)
	if err != nil {
		return err
	}
	defer s.Close()
	defer func() {
		if recover() != nil {
			err = s.Err()
		}
	}()
	if _, err := s.Record(); err != nil {
		return err
	}
	for key := range keys {
		if s.Get(fmt.Sprint(key)) == nil {
			return fmt.Errorf("key %d has silently gone", key)
		}
	}
	return nil
}

func TestFailedSyncIsReportedAndIsNotDamage(t *testing.T) {
	var full atomic.Bool
	failures := make(chan error, 1)
	o := options("", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	o.Failed = func(err error) { failures <- err }
	s := open(t, o)
	s.Set("k", []byte("v"))
	full.Store(true)
	go func() {
		if s.Commit(s.Freeze(), []byte("r")) == nil {
			failures <- errors.New("the commit succeeded")
		}
	}()
	if err := <-failures; errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "no space left") {
		t.Fatalf("got %v, want a full disk", err)
	}
	if s.Close() == nil {
		t.Fatal("closing a failed store reported nothing")
	}
}
