package driver

import (
	"sync"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/mesh"
)

// crowdingPerTrip says how long a ping may take for want of cores alone: it waits for a few time slices at each end.
const crowdingPerTrip = 3

// discounted keeps a peer that has been near from seeming distant, for as long as crowding can explain its slow pings. Distant
// validators send three times the messages, so overloaded ones would otherwise get less done for having more to do.
func discounted(measure func(mesh.Key) time.Duration, crowding func() time.Duration) func(mesh.Key) time.Duration {
	var mu sync.Mutex
	near := map[mesh.Key]bool{}
	return func(peer mesh.Key) time.Duration {
		trip := measure(peer)
		mu.Lock()
		defer mu.Unlock()
		if 0 < trip && trip < order.FarTrip {
			near[peer] = true
		} else if near[peer] && trip < order.FarTrip+crowding()/crowdingPerTrip {
			return min(trip, order.FarTrip-1)
		}
		return trip
	}
}
