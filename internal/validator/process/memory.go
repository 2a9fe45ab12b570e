package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// leastGarbage is how far any heap may grow between collections. A validator keeps little and makes garbage fast, so a
	// ratio alone would have a small heap collected all the time, or let a large one take several times its size.
	leastGarbage = 64 << 20
	// A heap grows with the deals in flight, and so does the cost of each collection. It may therefore grow by twice its size,
	// up to busyGarbage. One that is larger still may grow by half.
	busyPercent, busyGarbage = 200, 192 << 20
	leastPercent             = 50
	// mostPercent is where the runtime's own smallest heap, of 4 MiB for each 100, reaches leastGarbage.
	mostPercent = 100 * leastGarbage / (4 << 20)
)

func gcPercent(kept uint64) int {
	kept = max(kept, 1)
	return int(min(max(100*leastGarbage/kept, min(busyPercent, 100*busyGarbage/kept), leastPercent), mostPercent))
}

// paceCollector runs again after every collection.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" || ctx.Err() != nil {
		return
	}
	kept := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(kept)
	debug.SetGCPercent(gcPercent(kept[0].Value.Uint64()))
	runtime.AddCleanup(new(*byte), paceCollector, ctx)
}
