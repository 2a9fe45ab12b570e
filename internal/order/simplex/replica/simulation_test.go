package replica

import (
	"flag"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds     = flag.Uint64("seeds", 200, "how many worlds to simulate")
	firstSeed = flag.Uint64("seed", 1, "the first world to simulate")
)

// attempt runs a script in a world, and returns the check that failed, if any.
func attempt(w *world, script func(*world)) (failed violation) {
	defer func() {
		if caught := recover(); caught != nil {
			var ok bool
			if failed, ok = caught.(violation); !ok {
				panic(caught)
			}
		}
	}()
	script(w)
	return ""
}

func TestSimulation(t *testing.T) {
	var next, blocks atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *seeds && !t.Failed(); n = next.Add(1) {
				seed := *firstSeed + n - 1
				w := newWorld(seed)
				if failed := attempt(w, simulate); failed != "" {
					t.Errorf("replay with -seed %d -seeds 1: %s", seed, failed)
				}
				blocks.Add(uint64(len(w.chain)))
			}
		})
	}
	workers.Wait()
	t.Logf("%d worlds, %d blocks", min(next.Load(), *seeds), blocks.Load())
}
