package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/order"
)

// tripPerCrowding says how long a ping may take for want of cores alone: it waits for a few time slices at each end.
const tripPerCrowding = 3

// Crowding is how much the validators' waits for cores have stretched the gap. It is about zero with cores to spare.
func (m *Machine) Crowding() time.Duration { return m.usualStretch() - m.LeastGap }

// Distance is a measured round trip, less what crowding may have added. Distant validators send three times the messages, so
// overloaded ones that took each other for distant would get less done for having more to do.
func Distance(trip, crowding time.Duration) time.Duration {
	if trip < order.FarTrip+crowding/tripPerCrowding {
		return min(trip, order.FarTrip-1)
	}
	return trip
}
