package courier

import (
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A validator with a crowd of sessions says that its heartbeats are slower. Its clients then wait longer before they dial
// another, for any reason. They would all do so at once, and their handshakes would make that one seem dead.

const (
	// crowdLife outlasts the crowd's move to a new leader, which has few sessions at first.
	crowdLife = 30 * time.Second
	// A client in a crowd goes on failing for a random time before it searches, of at least crowdSearch times its slack.
	crowdSearch = 8
)

type crowding struct {
	// slack is how many sweeps the slowest heartbeat of late is longer than usual. It was last stated at slackAt.
	slack   int
	slackAt time.Time
	// crowdSearchAt is when to search, if the client is still failing then.
	crowdSearchAt time.Time
}

func (c *crowding) noteBeat(now time.Time, update *wire.Update) {
	beat := min(time.Duration(update.HeartbeatMs)*time.Millisecond, limits.SlowHeartbeat)
	if slack := int(max(beat-limits.Heartbeat+Tick-1, 0) / Tick); slack >= c.slack || now.Sub(c.slackAt) > crowdLife {
		c.slack, c.slackAt = slack, now
	}
}

// hasFailedLongEnough counts a failure, and reports whether to search. Outside a crowd, one is enough.
func (c *crowding) hasFailedLongEnough(now time.Time) bool {
	wait := crowdSearch * time.Duration(c.slack) * Tick
	if wait > 0 && c.crowdSearchAt.IsZero() {
		c.crowdSearchAt = now.Add(wait + rand.N(2*wait))
	}
	if now.Before(c.crowdSearchAt) {
		return false
	}
	c.crowdSearchAt = time.Time{}
	return true
}
