package process

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

// awaitRoom collects until the room that the heap is given to grow in lies within a range.
func awaitRoom(t *testing.T, least, most uint64) {
	t.Helper()
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var room uint64
	for range 1000 {
		runtime.GC()
		metrics.Read(heap)
		if room = heap[0].Value.Uint64() - heap[1].Value.Uint64(); least <= room && room <= most {
			return
		}
	}
	t.Errorf("a heap of %d MiB may grow by %d MiB", heap[1].Value.Uint64()>>20, room>>20)
}

func TestASmallHeapGetsAFloorAndALargeOneARatio(t *testing.T) {
	t.Setenv("GOGC", "")
	paceCollector(t.Context())
	for _, c := range []struct{ kept, room uint64 }{
		{0, leastGarbage}, {20 << 20, leastGarbage}, {60 << 20, 120 << 20},
		{150 << 20, busyGarbage}, {400 << 20, 200 << 20}, {0, leastGarbage},
	} {
		kept := make([]byte, c.kept)
		awaitRoom(t, c.room*9/10, c.room*11/10)
		runtime.KeepAlive(kept)
	}
}
