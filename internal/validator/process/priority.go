package process

import (
	"log/slog"
	"sync"
	"sync/atomic"
)

// leaderRaise gives a leader about nine times the weight of a follower. A ledger needs any four of its followers, but
// waits for its leader at every step.
const leaderRaise = 10

// Priority runs a validator before the others on its machine while it leads.
type Priority struct {
	Log *slog.Logger

	leading atomic.Bool
	mu      sync.Mutex
	warning sync.Once
}

// Lead says whether the validator leads. It does not block.
func (p *Priority) Lead(leading bool) {
	if p.leading.Swap(leading) != leading {
		go p.apply()
	}
}

func (p *Priority) apply() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var raise int32
	if p.leading.Load() {
		raise = leaderRaise
	}
	if err := schedule(raise); err != nil {
		p.warning.Do(func() {
			p.Log.Info("leading without a higher priority than other programs on this machine", "error", err)
		})
	}
}
