package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/datadriven"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// playDeals has ledger b write, delete, scan, wait, forward, fail, forget ids and change a validator.
func playDeals(t *testing.T) *world { return playDealsIn(t, limits.Format) }

func playDealsIn(t *testing.T, format uint32) *world {
	w := newWorld(t, "", &wire.Limits{IdRetentionMs: 1000})
	w.upgrade(format)
	w.submit(w.call("first", "b", "open f add f 100 put row/0 x"))
	for n := range 12 {
		write := fmt.Sprintf("put row/%d x delete row/%d add f -9 emit e", n+1, n/2)
		w.submit(w.call(fmt.Sprint("in", n), "a", "start c [ ] call b [ "+write+" forward d [ ] ]"))
		w.submit(w.call(fmt.Sprint("out", n), "b", "scan row/ call c [ ] balance f"))
		w.pass(6000)
	}
	w.rotate(w.ledger("b"), 3)
	w.submit(w.call("late", "b", "call a [ ]"))
	return w
}

// Validators sign these bytes and hashes of them, so those of a released format never change.
func TestHeadersAndCheckpointsArePinned(t *testing.T) {
	datadriven.RunTest(t, "testdata/pinned", func(t *testing.T, d *datadriven.TestData) string {
		var format int
		d.ScanArgs(t, "format", &format)
		w := playDealsIn(t, uint32(format))
		last := w.executed[len(w.executed)-1].result
		return fmt.Sprintf("header %x\nsaved %x", last.HeaderBytes, sha256.Sum256(w.ledger("b").Save()))
	})
}

// The world's ledger has its state in a map, and never stops. This one has it on disk.
func TestCachesCheckpointsAndRestartsChangeNoHeader(t *testing.T) {
	w := playDeals(t)
	for _, tuning := range []struct{ cacheBytes, checkpointEvery, restartEvery int }{{0, 1000, 1000}, {1 << 20, 1, 7}, {0, 3, 9}} {
		options := store.Options{Dir: t.TempDir(), CacheBytes: int64(tuning.cacheBytes), Log: slog.New(slog.DiscardHandler)}
		config := w.ledger("b").Config
		disk := must(store.Open(options))
		config.Store = disk
		replica := must(ledger.New(config))
		for _, block := range w.executed {
			if block.result.Header.Ledger != "b" {
				continue
			}
			result := must(replica.Execute(ledger.Decode(testbed.Consortium, "b", block.payload, testbed.Verifier{})))
			height := int(result.Header.Height)
			if !bytes.Equal(result.HeaderBytes, block.result.HeaderBytes) {
				t.Fatalf("with %+v, block %d differs", tuning, height)
			}
			if height%tuning.checkpointEvery == 0 {
				must(0, disk.Commit(disk.Freeze(), replica.Save()))
			}
			if height%tuning.restartEvery == 0 {
				must(0, disk.Close())
				disk = must(store.Open(options))
				config.Store = disk
				replica = must(ledger.Restore(config, must(disk.Record())))
			}
		}
		must(0, disk.Close())
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
