package intake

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
func (in *Intake) noteSkews(now time.Time, after *ledger.View) {
	for name, peer := range after.Peers {
		if before := in.view.Peers[name]; before == nil || before.Received == peer.Received {
			continue
		}
		header, _ := certify.ParseHeader(in.Consortium, name, peer.Latest.GetHeader()) // The ledger has checked it.
		delete(in.skews, name)
		if ahead := time.UnixMilli(header.GetTimeMs()).Sub(time.UnixMilli(after.TimeMs)); ahead > limits.ClockTolerance {
			in.skews[name] = skew{ahead, now}
		}
	}
}

// Ahead returns the other ledgers whose time has lately been far ahead of this one's, and by how much.
func (in *Intake) Ahead() map[string]time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	if maps.DeleteFunc(in.skews, func(_ string, s skew) bool { return time.Since(s.at) > skewLasts }); len(in.skews) == 0 {
		return nil
	}
	ahead := map[string]time.Duration{}
	for name, s := range in.skews {
		ahead[name] = s.ahead
	}
	return ahead
}
