package blockpath

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
)

func TestPingsThatWaitForCoresMakeNobodyDistant(t *testing.T) {
	for _, c := range []struct {
		contention, trip time.Duration
		far              bool
	}{{0, 10 * ms, true}, {2 * crowdedWait, 30 * ms, false}, {2 * crowdedWait, 80 * ms, true}} {
		w := newWorld(t)
		w.crowd(c.contention)
		w.cash.each(func(v *validator) { v.RoundTrip = func(mesh.Key) time.Duration { return c.trip } })
		w.cash.load(2*time.Second, "put")
		if far := w.cash.seat(3).far(); far != c.far {
			t.Errorf("with a contention of %v and a round trip of %v, far is %t", c.contention, c.trip, far)
		}
	}
}
