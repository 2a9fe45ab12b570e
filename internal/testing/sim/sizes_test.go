package sim

import (
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
)

var sizeCases = []string{"seats added", "seats removed", "STATUS_COMMITTED "}

func TestSeedsOfAnySize(t *testing.T) {
	runSeeds(t, (*seedCount+3)/4, 100, func(seed uint64) (Tally, error) { return run(seed, &world{sized: true}) }, sizeCases)
}

func TestWholeValidatorsOfAnySize(t *testing.T) {
	runSeeds(t, (*wholeCount+1)/2, 30, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), sized: true})
	}, sizeCases)
}
