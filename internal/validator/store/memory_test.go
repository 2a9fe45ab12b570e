package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheDefaultCacheFitsAMemoryLimit(t *testing.T) {
	for memory, want := range map[int64]int64{0: leastCacheBytes, 250 << 20: 50 << 20, 8 << 30: leastCacheBytes} {
		d, err := openDisk(Options{FS: vfs.NewMem(), MemoryBytes: memory, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		if err := d.close(); err != nil || d.settings.CacheSize != want {
			t.Errorf("under a limit of %d the cache is %d: %v", memory, d.settings.CacheSize, err)
		}
	}
}
