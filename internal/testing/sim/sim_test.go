package sim

import (
	"errors"
	"flag"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed to simulate")
	seedCount = flag.Uint64("seeds", 500, "how many seeds to simulate")
	until     = flag.String("until", "", "a promise: run until a seed breaks it, and report no other")
)

// reportLimit ends a run that fails for most seeds.
const reportLimit = 10

// A large run must reach each of these cases.
var cases = []string{
	"STATUS_COMMITTED ", "STATUS_REHEARSED ", "STATUS_REFUSED conflict", "STATUS_REFUSED deadline", "STATUS_REFUSED unavailable",
	"STATUS_REFUSED overloaded", "STATUS_REJECTED insufficient", "STATUS_REJECTED invalid", "STATUS_REJECTED not_found",
	"STATUS_REJECTED failed", "STATUS_REJECTED expired", "too old", "repeated outcomes", "restarts", "forged deliveries",
	"handovers", "blocks without their handover",
	"STATUS_REJECTED unauthorized", "blocks that left work waiting", "clock jumps", "tricks", "commits by the rogue",
	"commits through the rogue", "calls of the rogue's that were applied", "settlements", "blocks after a restart",
}

// mutations names a case for every field of a message, and of the messages within it.
func mutations(message protoreflect.MessageDescriptor) (names []string) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if names = append(names, "mutated "+string(field.FullName())); field.Message() != nil {
			names = append(names, mutations(field.Message())...)
		}
	}
	return names
}

func TestSeeds(t *testing.T) {
	runSeeds(t, *seedCount, 500, Run, slices.Concat(cases, mutations((&ledgerpb.Batch{}).ProtoReflect().Descriptor())))
}

func TestTwinSeeds(t *testing.T) {
	runSeeds(t, *seedCount/2, 250, RunTwins, []string{"twins that committed in turn", "twins that were rejected in turn"})
}

func TestATreeDoesNotRunAgainAfterItsAttemptHasExpired(t *testing.T) {
	if _, err := RunTwins(9300907); err != nil {
		t.Error(err)
	}
}

func TestLogSeeds(t *testing.T) {
	runSeeds(t, *seedCount/2, 250, RunLogs, []string{"numbered entries", "switches with trees in flight"})
}

func TestTariffSeeds(t *testing.T) {
	runSeeds(t, *seedCount/4, 125, RunTariffs, []string{"forecasts", "refusals after a guess"})
}

func TestSettlementSeeds(t *testing.T) {
	runSeeds(t, *seedCount, 500, RunSettlement, []string{
		"fences", "guesses", "commits by a proof", "commits behind a fence", "steps that a ledger refused",
		"blocks in which a fence held up a commit", "guesses that split a tree from its root",
		"forged settlements that were refused", "settlements with an unsigned statement",
		"commits on a latecomer that a founder has not registered",
	})
}

// runSeeds runs some seeds on all cores. If there are enough of them, they must reach every case.
func runSeeds(t *testing.T, count uint64, enough int, run func(seed uint64) (Tally, error), cases []string) {
	var (
		next, failures atomic.Uint64
		mutex          sync.Mutex
		workers        sync.WaitGroup
		total          = Tally{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count && failures.Load() < reportLimit; n = next.Add(1) {
				seed := *firstSeed + n - 1
				tally, err := run(seed)
				if err != nil && strings.Contains(err.Error(), *until) {
					if failures.Add(1); *until != "" {
						failures.Add(reportLimit)
					}
					t.Errorf("%v\nrepeat it with: -run %s$ -first %d -seeds 1 -whole 1 -bls 1 -bursts 1 -observed 1 -sited 1",
						err, t.Name(), seed)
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
		if total[name] == 0 && total["seeds"] >= enough {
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
