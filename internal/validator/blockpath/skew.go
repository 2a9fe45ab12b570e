package blockpath

import (
	"maps"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
)

// skewLasts is how long a batch is taken to show its sender's time, if no other follows it.
const skewLasts = 15 * time.Second

type skew struct {
	ahead time.Duration
	at    time.Time
}

// noteSkews compares the ledger's time with that of the batches that a block has consumed. A sender that seems to be
// behind may only have been delayed, so that is left for the sender to notice.
func (c *carrier) noteSkews(after *ledger.View) {
	for name, peer := range after.Peers {
		if before := c.view.Peers[name]; before == nil || before.Received == peer.Received {
			continue
		}
		header, _ := certify.ParseHeader(c.Consortium, name, peer.Latest.GetHeader()) // The ledger has checked it.
		delete(c.skews, name)
		if ahead := time.UnixMilli(header.GetTimeMs()).Sub(time.UnixMilli(after.TimeMs)); ahead > limits.ClockTolerance {
			c.skews[name] = skew{ahead, c.now}
		}
	}
}

func (c *carrier) ahead(now time.Time) map[string]time.Duration {
	maps.DeleteFunc(c.skews, func(_ string, s skew) bool { return now.Sub(s.at) > skewLasts })
	if len(c.skews) == 0 {
		return nil
	}
	ahead := map[string]time.Duration{}
	for name, s := range c.skews {
		ahead[name] = s.ahead
	}
	return ahead
}
