package flat

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Few keys make runs that wrap round the end of a small table, and many make it grow.
func TestAMapAgreesWithGosOwn(t *testing.T) {
	for _, keys := range []int{8, 64, 5000} {
		random := rand.New(rand.NewPCG(1, uint64(keys)))
		for round := range 200_000 / keys / 8 {
			var got Map[int, int]
			want := map[int]int{}
			for step := 1; step <= 8*keys; step++ {
				key := round*keys + random.IntN(keys)
				if got.Warm(key); got.Get(key) != want[key] || got.Len() != len(want) {
					t.Fatalf("key %d has %d among %d keys, and should have %d among %d", key, got.Get(key), got.Len(), want[key], len(want))
				}
				if random.IntN(3) == 0 {
					got.Delete(key)
					delete(want, key)
				} else {
					got.Set(key, step)
					want[key] = step
				}
			}
			if listed := slices.Sorted(got.Keys()); !slices.Equal(listed, slices.Sorted(maps.Keys(want))) {
				t.Fatalf("the keys are %v, and should be those of %v", listed, want)
			}
		}
	}
}
