package driver

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/mesh"
)

func TestPingsThatWaitForCoresMakeNoNearPeerDistant(t *testing.T) {
	const ms = time.Millisecond
	var trip, crowding time.Duration
	roundTrip := discounted(func(mesh.Key) time.Duration { return trip }, func() time.Duration { return crowding })
	for _, step := range []struct {
		why            string
		trip, crowding time.Duration
		far            bool
	}{
		{"not measured yet", 0, 120 * ms, false},
		{"never near", 20 * ms, 120 * ms, true},
		{"near", ms, 120 * ms, false},
		{"waiting for cores", 20 * ms, 120 * ms, false},
		{"too slow for that", 80 * ms, 120 * ms, true},
		{"slow with cores to spare", 20 * ms, 0, true},
	} {
		trip, crowding = step.trip, step.crowding
		if got := roundTrip(mesh.Key{1}); got >= order.FarTrip != step.far {
			t.Errorf("%s: a ping of %v counts as %v", step.why, trip, got)
		}
	}
}
