package replica

import (
	"math/bits"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// When seats are down, a quorum may need one whose disk is slow, or which is far away. Timeouts must allow for that seat, or
// every leader is deposed in turn. So each seat says how long its syncs take, and pings show its distance. A replica allows for
// the slowest of the quickest seats that are taking part and make a quorum with it.
//
// While a quorum of honest seats takes part, that one is no slower than an honest one, whatever f liars say. When fewer do,
// the liars can lengthen the timeout. A seat may have dropped out only because a question or its answer was lost, so asking again
// never waits for that timeout.
const (
	// leastReported is the shortest sync that is worth telling of.
	leastReported = 8 * time.Millisecond
	// greatestSample keeps one stall of the disk from teaching much. A disk that stays slow may teach more.
	greatestSample = time.Second
	greatestLag    = 10 * time.Second
)

func (r *Replica) noteSync(took time.Duration) {
	r.syncTime += (min(took, greatestSample+2*r.syncTime, greatestLag) - r.syncTime) / 8
}

// reportedSyncMs is rounded up to a power of two, since everyone is told when it changes.
func (r *Replica) reportedSyncMs() uint32 {
	if r.syncTime < leastReported {
		return 0
	}
	return 1 << bits.Len32(uint32(r.syncTime.Milliseconds()))
}

// measureLag returns how much longer than the usual round trip a quorum takes to vote. A guest deposes nobody, and nor
// does a starter that lacks its answers. Their timeout says only how often they ask, and nothing but asking ends their wait.
func (r *Replica) measureLag() time.Duration {
	if r.seat == guest || !r.rejoin.proved {
		return r.syncTime
	}
	lags := make([]time.Duration, 0, limits.MostSeats)
	for seat := range r.keys {
		p := &r.peers[seat]
		if seat == r.seat || p.unlinked {
			continue
		}
		lag := min(p.ping+time.Duration(p.syncMs)*time.Millisecond, greatestLag)
		if p.calledAt == 0 || r.now-p.calledAt < leastTimeout/3+3*lag {
			lags = append(lags, lag)
		}
	}
	if len(lags) < r.set.Quorum()-1 {
		return r.syncTime
	}
	slices.Sort(lags)
	return max(r.syncTime, lags[r.set.Quorum()-2]-r.roundTrip())
}
