package sim

import (
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
)

var switchCases = []string{"switches", "switches with trees in flight", "batches between formats", "handovers"}

func TestSeedsAcrossASwitch(t *testing.T) {
	runSeeds(t, (*seedCount+1)/2, 250, func(seed uint64) (Tally, error) { return run(seed, &world{mixed: true}) }, switchCases)
}

func TestWholeValidatorsAcrossASwitch(t *testing.T) {
	runSeeds(t, (*wholeCount+1)/2, 1000, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), mixed: true})
	}, switchCases)
}

func TestSeedsAcrossASwitchFromFormat5(t *testing.T) {
	runSeeds(t, (*seedCount+1)/2, 250, func(seed uint64) (Tally, error) {
		return run(seed, &world{mixed: true, older: 5})
	}, switchCases)
}

func TestWholeValidatorsAcrossASwitchFromFormat5(t *testing.T) {
	runSeeds(t, (*wholeCount+1)/2, 1000, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), mixed: true, older: 5})
	}, switchCases)
}
