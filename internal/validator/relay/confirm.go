package relay

import (
	"context"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// complainEvery is how many ticks lie between two reports of the ledgers that have not answered.
const complainEvery = 100

// Confirm returns once a quorum of every other ledger that is not expelled has said how far it has followed this one. Any
// quorum has an honest validator that knows the last position that its ledger certified. If an answer proves a rollback,
// Run fails.
func (r *Relay) Confirm(ctx context.Context) error {
	r.mu.Lock()
	for _, p := range r.order {
		for n := range p.out.seats {
			p.out.seats[n].heard = false
		}
	}
	r.mu.Unlock()
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for tick := 1; ; tick++ {
		silent := r.askUnheard()
		if len(silent) == 0 {
			return context.Cause(ctx)
		}
		if tick%complainEvery == 0 {
			r.config.Log.Warn("restored from a backup: signing nothing until other ledgers have confirmed it", "silent", silent)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
	}
}

// askUnheard asks the seats that have not answered, and returns the ledgers of which too few have.
func (r *Relay) askUnheard() (silent []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.order {
		if r.view.Peers[p.name].Expelled {
			continue
		}
		unheard := 0
		for n, s := range p.out.seats {
			if !s.heard {
				unheard++
				r.ask(p, n)
			}
		}
		if unheard > limits.Faulty {
			silent = append(silent, p.name)
		}
	}
	return silent
}
