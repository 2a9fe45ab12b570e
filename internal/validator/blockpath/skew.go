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
func (m *Machine) noteSkews(after *ledger.View) {
	for name, peer := range after.Peers {
		if before := m.view.Peers[name]; before == nil || before.Received == peer.Received {
			continue
		}
		header, _ := certify.ParseHeader(m.Consortium, name, peer.Latest.GetHeader()) // The ledger has checked it.
		delete(m.skews, name)
		if ahead := time.UnixMilli(header.GetTimeMs()).Sub(time.UnixMilli(after.TimeMs)); ahead > limits.ClockTolerance {
			m.skews[name] = skew{ahead, m.now}
		}
	}
}

// Ahead returns the other ledgers whose time has lately been far ahead of this one's, and by how much.
func (m *Machine) Ahead(now time.Time) map[string]time.Duration {
	if maps.DeleteFunc(m.skews, func(_ string, s skew) bool { return now.Sub(s.at) > skewLasts }); len(m.skews) == 0 {
		return nil
	}
	ahead := map[string]time.Duration{}
	for name, s := range m.skews {
		ahead[name] = s.ahead
	}
	return ahead
}
