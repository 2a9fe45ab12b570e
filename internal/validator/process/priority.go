package process

import (
	"log/slog"
	"sync"
	"sync/atomic"
)

// Urgency is how much a ledger waits for a validator, in points of niceness below that of a follower.
type Urgency int32

// A ledger needs any four of its followers, but waits for its leader at every step, and for a slow follower if two others are
// slower still. It seldom waits for a validator
// that is catching up or has no seat. Each five points are a factor of three in the share of a busy core.
const (
	Leading   Urgency = 10
	Needed    Urgency = 7
	Following Urgency = 0
	Waiting   Urgency = -5
)

// Priority runs a validator before or after the others on its machine. It does neither unless the system allows both,
// since a priority that has been lowered could otherwise never be raised again.
type Priority struct {
	allowed bool
	log     *slog.Logger
	urgency atomic.Int32
	mu      sync.Mutex
}

// NewPriority begins as Waiting.
func NewPriority(log *slog.Logger) *Priority {
	err := schedule(Leading)
	if err != nil {
		log.Info("the validator will not run before others on this machine while it leads", "error", err)
	}
	p := &Priority{allowed: err == nil, log: log}
	p.urgency.Store(int32(Waiting))
	p.apply()
	return p
}

// Set does not block.
func (p *Priority) Set(urgency Urgency) {
	if p.urgency.Swap(int32(urgency)) != int32(urgency) {
		go p.apply()
	}
}

func (p *Priority) apply() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.allowed {
		return
	}
	if err := schedule(Urgency(p.urgency.Load())); err != nil {
		p.log.Warn("cannot change the validator's priority", "error", err)
	}
}
