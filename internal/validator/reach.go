package validator

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	// A ledger that has been silent for soundAfter is pinged, at another of its seats every soundEvery.
	soundEvery = time.Second
	soundAfter = 4 * time.Second
	// unreachableAfter leaves time to ping every seat.
	unreachableAfter = soundAfter + (limits.Seats+1)*soundEvery
)

// watchReach finds the other ledgers of which no validator answers. The ledger itself notices that only when a tree needs one.
func (n *node) watchReach(ctx context.Context) error {
	ticker := time.NewTicker(soundEvery)
	defer ticker.Stop()
	watchedSince := map[string]time.Time{}
	for turn := 0; ; turn++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		r := n.current.Load()
		if r == nil {
			continue
		}
		var silent []string
		now, seat := time.Now(), (turn+max(r.driver.Seat(), 0))%limits.Seats
		for name, peer := range r.driver.View().Peers {
			if peer.Expelled || watchedSince[name].IsZero() {
				watchedSince[name] = now
				continue
			}
			heard := n.mesh.Sound(name, seat, now.Add(-soundAfter))
			if min(now.Sub(heard), now.Sub(watchedSince[name])) > unreachableAfter {
				silent = append(silent, name)
			}
		}
		slices.Sort(silent)
		n.unreachable.Store(&silent)
	}
}
