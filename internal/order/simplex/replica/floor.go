package replica

import (
	"cmp"
	"time"

	"harbourline.example/calltree/internal/order"
)

// floorSpan is the least time for which a round trip must have been longer, before that is taken for distance.
const floorSpan = time.Minute

// floor is the least of a link's round trips in this span and the last. Pings wait behind a backlog, and most of all on the
// leader's links, so the last few seconds of them would move the lead just when that costs most.
type floor struct{ least, before, endsAt time.Duration }

// follow believes at once that a near seat has become distant, since the application has allowed for crowding there.
func (f *floor) follow(now, trip time.Duration) time.Duration {
	switch {
	case trip == 0:
		return 0
	case f.least < order.FarTrip:
		*f = floor{trip, 0, now + floorSpan}
	case now >= f.endsAt:
		*f = floor{trip, f.least, now + floorSpan}
	}
	f.least = min(f.least, trip)
	return min(f.least, cmp.Or(f.before, trip))
}
