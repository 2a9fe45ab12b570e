package sim

import (
	"flag"
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
)

var rotatingCount = flag.Uint64("rotating", 12, "how many seeds to simulate with whole validators, liars and rotations")

// With no other fault, every change of leader needs a reason.
func TestWholeValidatorsWithLiarsAndRotations(t *testing.T) {
	runSeeds(t, *rotatingCount, 0, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), rotating: true})
	}, nil)
}
