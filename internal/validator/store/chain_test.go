package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/validator/store"
)

// A flipped bit in the manifest or a log may cost the newest checkpoints, but never leaves a state with a hole in it.
func TestFlippedBitNeverLosesAnEarlierCheckpointAlone(t *testing.T) {
	// Each opening moves the log into a table. The first case can lose the first checkpoint, and the second a later one.
	for _, checkpoints := range []int{2, 4} {
		whole := t.TempDir()
		for n := 1; n <= checkpoints; n++ {
			s := open(t, options(whole, nil))
			s.Set(fmt.Sprint(n), []byte("value"))
			must(t, s.Commit(s.Freeze(), fmt.Append(nil, n)))
			must(t, s.Close())
		}
		flipBits(t, whole)
	}
}

func TestFlippedBitNeverLosesALargeCheckpointAlone(t *testing.T) {
	whole := t.TempDir()
	s := open(t, options(whole, nil))
	for n, size := range []int{1, 2 << 20, 2 << 20, 1} {
		s.Set(fmt.Sprint(n+1), make([]byte, size))
		must(t, s.Commit(s.Freeze(), fmt.Append(nil, n+1)))
	}
	must(t, s.Close())
	flipBits(t, whole)
}

func TestFlippedBitNeverLosesALoadedTableAlone(t *testing.T) {
	whole := t.TempDir()
	s := open(t, options(whole, nil))
	loader := s.Load()
	must(t, loader.Add([]byte("1"), []byte("value")))
	must(t, loader.Flush())
	must(t, s.Commit(s.Freeze(), []byte("1")))
	must(t, s.Close())
	flipBits(t, whole)
}

func flipBits(t *testing.T, whole string) {
	const places = 12
	manifests, _ := filepath.Glob(filepath.Join(whole, "MANIFEST-*"))
	logs, _ := filepath.Glob(filepath.Join(whole, "*.log"))
	for _, path := range append(manifests, logs...) {
		for place := range places {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(whole)))
			data, err := os.ReadFile(path)
			must(t, err)
			data[len(data)*place/places] ^= 1
			must(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), data, 0o600))
			s, err := store.Open(options(dir, nil))
			if errors.Is(err, store.ErrDamaged) {
				continue
			}
			must(t, err)
			record, err := s.Record()
			must(t, err)
			last, _ := strconv.Atoi(string(record))
			for n := 1; n <= last; n++ {
				if s.Get(fmt.Sprint(n)) == nil {
					t.Fatalf("with %s damaged, checkpoint %d lacks the write of checkpoint %d", filepath.Base(path), last, n)
				}
			}
			must(t, s.Close())
		}
	}
}
