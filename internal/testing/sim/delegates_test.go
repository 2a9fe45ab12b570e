package sim

import (
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
)

var delegateCases = []string{"by a delegate: STATUS_COMMITTED ", "by a delegate: STATUS_REFUSED delegate_unknown"}

func TestSeedsWithDelegates(t *testing.T) {
	runSeeds(t, (*seedCount+4)/5, 100, func(seed uint64) (Tally, error) {
		return run(seed, &world{staff: newStaff()})
	}, delegateCases)
}

func TestWholeValidatorsWithDelegates(t *testing.T) {
	runSeeds(t, (*wholeCount+3)/4, 100, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), staff: newStaff()})
	}, delegateCases)
}
