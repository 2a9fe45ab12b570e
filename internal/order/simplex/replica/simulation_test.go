package replica

import (
	"bytes"
	"flag"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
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

func TestSimulation(t *testing.T) { simulateSeeds(t, *seeds, newWorld) }

func TestSimulationOfAnySize(t *testing.T) { simulateSeeds(t, (*seeds+1)/2, newSizedWorld) }

func TestSimulationOverSites(t *testing.T) {
	simulateSeeds(t, (*seeds+1)/2, func(seed uint64) *world {
		w := newSizedWorld(seed)
		w.scattered = true
		for _, n := range w.nodes {
			n.site, n.gap = pick(w, []byte("LFAV")), time.Duration(seed%2)*20*time.Millisecond
		}
		return w
	})
}

func TestSimulationInTheSharedFormat(t *testing.T) {
	simulateSeeds(t, (*seeds+3)/4, func(seed uint64) *world {
		w := newWorld(seed)
		w.format = limits.SharedFormat
		return w
	})
}

// In these worlds the validators are distant, inputs come often enough to fill the open slots, and the format may switch.
func TestSimulationOfOpenSlots(t *testing.T) {
	simulateSeeds(t, (*seeds+3)/4, func(seed uint64) *world {
		w := newSizedWorld(seed)
		w.busy, w.switchesAt = true, pick(w, []uint64{0, 0, 5, 40})
		return w
	})
}

func simulateSeeds(t *testing.T, seeds uint64, newWorld func(seed uint64) *world) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var next, blocks atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= seeds && !t.Failed(); n = next.Add(1) {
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
	t.Logf("%d worlds, %d blocks", min(next.Load(), seeds), blocks.Load())
}

func play(t *testing.T, w *world, script func(*world)) {
	t.Helper()
	if failed := attempt(w, script); failed != "" {
		t.Fatal(failed)
	}
}

// In the first world a sync fails just before a vote. In the second, a reused file is written from its start while its
// end is unsynced, and then the power is cut. In the third, a cut stops everyone just as the calm begins.
func TestWorldsWithRareDiskFaults(t *testing.T) {
	for _, seed := range []uint64{20622, 53950, 85399} {
		play(t, newWorld(seed), simulate)
	}
}

func TestSeedReplaysItsWorld(t *testing.T) {
	for seed := range uint64(10) {
		first, second := newWorld(seed), newWorld(seed)
		play(t, first, simulate)
		play(t, second, simulate)
		if first.serial != second.serial || first.now != second.now || !slices.EqualFunc(first.chain, second.chain, bytes.Equal) {
			t.Errorf("seed %d gave two different worlds", seed)
		}
	}
}

// TestCrashAtEveryWrite fails each write of a leader's or a follower's life in turn, through a leader change, a
// handover and pruning. The unsynced writes are then kept or lost, on that validator alone or on all at once.
func TestCrashAtEveryWrite(t *testing.T) {
	for _, seat := range []int{1, 4} {
		for _, aftermath := range []struct{ everyone, powerLoss bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			for write, crashed := 1, true; crashed; write++ {
				crashed = false
				play(t, newWorld(uint64(write)), func(w *world) {
					victim := w.seats[seat]
					victim.disk.failAt = write
					victim.onDiskFailure = func() {
						crashed = true
						for _, n := range w.nodes {
							if n == victim || aftermath.everyone {
								if n.kill(); aftermath.powerLoss {
									n.disk.losePower(nil)
								}
								w.after(10*time.Millisecond, n.start)
							}
						}
					}
					eventfulLife(w)
				})
				if !crashed && write < 40 {
					t.Fatalf("seat %d made only %d writes", seat, write-1)
				}
			}
		}
	}
}

func eventfulLife(w *world) {
	w.checkpointEvery = 4
	w.startAll()
	w.order()
	w.seats[0].retire()
	w.order()
	w.seats[0] = w.newNode(w.newKey())
	w.seats[0].start()
	w.nameEpoch()
	for range 8 {
		w.order()
	}
	w.startAll()
	w.run(time.Second)
	w.order()
}

// TestPlantedBugsAreCaught shows that each check can fail, by breaking the rule that it guards.
func TestPlantedBugsAreCaught(t *testing.T) {
	bugs := map[string]struct {
		check  string
		meddle func(*node)
	}{
		"forgets that it voted":      {"pledge", func(n *node) { n.replica.voted = min(n.replica.voted, n.replica.slot()-1) }},
		"forgets that it skipped":    {"pledge", func(n *node) { n.replica.skippedSlot = 0 }},
		"forgets its reservation":    {"pledge", func(n *node) { n.replica.forfeited = 0 }},
		"adopts without the block":   {"progress", adoptBlindly},
		"anticipates too soon":       {"durability", anticipateWhatIsNotarized},
		"anticipates a skipped slot": {"pledge", anticipateWhatIsSynced},
		"never abstains":             {"abstention", func(n *node) { n.replica.rejoin.horizon = 0 }},
		"never times out":            {"progress", func(n *node) { n.replica.restartTimer() }},
		"always expects a block":     {"silence", func(n *node) { n.replica.expect(n.replica.slot()) }},
		"does not sync":              {"durability", func(n *node) { n.disk.ignoresSyncs = true }},
		"checks no signature":        {"agreement", func(n *node) { n.credulous = true }},
	}
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(300) {
				w := newWorld(seed)
				w.meddle = bug.meddle
				if strings.HasPrefix(string(attempt(w, simulate)), bug.check+":") {
					return
				}
			}
			t.Errorf("the %s check did not notice", bug.check)
		})
	}
}
