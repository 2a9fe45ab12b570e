package sim

import (
	"errors"
	"flag"
	"io"
	"maps"
	"os"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
)

var (
	wholeCount    = flag.Uint64("whole", 60, "how many seeds to simulate with whole validators")
	blsCount      = flag.Uint64("bls", 4, "how many seeds to simulate with whole validators that sign with BLS")
	burstCount    = flag.Uint64("bursts", 6, "how many seeds to simulate with whole validators and a sharp burst")
	observedCount = flag.Uint64("observed", 12, "how many seeds to simulate with whole validators and observers")
	sitedCount    = flag.Uint64("sited", 20, "how many seeds to simulate with whole validators at uneven distances")
	tellStory     = flag.Bool("story", false, "print the blocks, faults and changes of leader of whole validators")
)

// A large run of whole validators must reach each of these cases.
var wholeCases = []string{
	"STATUS_COMMITTED ", "STATUS_REFUSED conflict", "STATUS_REFUSED deadline", "STATUS_REFUSED unavailable", "handovers",
	"power cuts", "power cuts at a sync", "wiped disks", "rewound disks", "snapshots", "pauses",
	"partitions", "changes of leader", "shunnings", "forged blocks", "skipped blocks", "a liar has a twin",
	"blocks run while the last was being sealed", "restarts of a whole ledger", "crashes around a handover",
	"a liar behaves until it leads", "a liar floods", "a liar pads messages", "a liar replays messages",
	"hoards that were sent again", "abandoned blocks", "blocks that were delivered before they were final",
}

func runCheap(seed uint64) (Tally, error) { return RunWhole(seed, fleet.Cheap(), story()) }
func runBLS(seed uint64) (Tally, error)   { return RunWhole(seed, fleet.BLS(), story()) }

func story() io.Writer {
	if *tellStory {
		return os.Stdout
	}
	return nil
}

func TestWholeValidators(t *testing.T) {
	cases := slices.Clone(wholeCases)
	for _, message := range fleet.Messages {
		cases = append(cases, mutations(message.ProtoReflect().Descriptor())...)
	}
	runSeeds(t, *wholeCount, 1000, runCheap, cases)
}

func TestWholeValidatorsUnderASharpBurst(t *testing.T) {
	runSeeds(t, *burstCount, 0, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), sharpBurst: true})
	}, nil)
}

// Such bursts are the likeliest to have a slow ledger suspected, or a slow leader deposed.
func TestWholeValidatorsOnTheSlowestMachines(t *testing.T) {
	runSeeds(t, 2**burstCount, 0, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), sharpBurst: true, slowest: true})
	}, nil)
}

func TestWholeValidatorsWithObservers(t *testing.T) {
	runSeeds(t, *observedCount, 200, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), observed: true})
	}, []string{"lying observers", "faults of observers", "observers that took a seat", "observers that were removed"})
}

func TestWholeValidatorsAtSites(t *testing.T) {
	runSeeds(t, *sitedCount, 20, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), sited: true})
	}, []string{"outages"})
}

func TestWholeValidatorsWithBLS(t *testing.T) { runSeeds(t, *blsCount, 1000, runBLS, wholeCases) }

// The tally has a checksum of every message with its time.
func TestWholeSeedRepeatsEveryMessage(t *testing.T) {
	for seed := range uint64(8) {
		run := runCheap
		if seed == 0 {
			run = runBLS
		}
		first, firstErr := run(seed)
		second, secondErr := run(seed)
		if err := errors.Join(firstErr, secondErr); err != nil || !maps.Equal(first, second) {
			t.Errorf("seed %d gave %v and then %v: %v", seed, first, second, err)
		}
	}
}

// Seeds shift when the validators change. If this one passes, that does not yet show that the bug has been fixed.
func TestAnHonestLeaderStaysThroughTwoQuickRotations(t *testing.T) {
	_, verdict := run(8649, &world{keys: fleet.Cheap(), story: story(), rotating: true, newer: 5})
	if verdict != nil {
		t.Error(verdict)
	}
}
