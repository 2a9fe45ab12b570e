package sim

import (
	"errors"
	"flag"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed to simulate")
	seedCount = flag.Uint64("seeds", 500, "how many seeds to simulate")
)

// reportLimit ends a run that fails for most seeds.
const reportLimit = 10

// A large run must reach each of these cases.
var cases = []string{
	"STATUS_COMMITTED ", "STATUS_REHEARSED ", "STATUS_REFUSED conflict", "STATUS_REFUSED deadline", "STATUS_REFUSED unavailable",
	"STATUS_REFUSED overloaded", "STATUS_REJECTED insufficient", "STATUS_REJECTED invalid", "STATUS_REJECTED not_found",
	"STATUS_REJECTED failed", "STATUS_REJECTED expired", "too old", "repeated outcomes", "restarts", "forged deliveries",
	"handovers", "blocks without their handover", "blocks ordered by Simplex", "power cuts", "lost disks", "snapshots",
}

func TestSeeds(t *testing.T) {
	var (
		next, failures atomic.Uint64
		mutex          sync.Mutex
		workers        sync.WaitGroup
		total          = Tally{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *seedCount && failures.Load() < reportLimit; n = next.Add(1) {
				seed := *firstSeed + n - 1
				tally, err := Run(seed)
				if err != nil {
					failures.Add(1)
					t.Errorf("%v\nrepeat it with: make soak FIRST=%d SEEDS=1", err, seed)
				}
				mutex.Lock()
				for name, count := range tally {
					total[name] += count
				}
				total["seeds"]++
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%10d %s", total[name], name)
	}
	for _, name := range cases {
		if total[name] == 0 && total["seeds"] >= 100 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestSeedRepeatsItsRun(t *testing.T) {
	for seed := range uint64(10) {
		first, firstErr := Run(seed)
		second, secondErr := Run(seed)
		if err := errors.Join(firstErr, secondErr); err != nil || !maps.Equal(first, second) {
			t.Errorf("seed %d gave %v and then %v: %v", seed, first, second, err)
		}
	}
}
