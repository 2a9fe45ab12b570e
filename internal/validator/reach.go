package validator

import (
	"context"
	"slices"
	"time"
)

const (
	// A ledger that has been silent for soundAfter is pinged, at another of its seats every soundEvery.
	soundEvery = time.Second
	soundAfter = 4 * time.Second
	// A seat of this ledger is pinged after the same silence, and its link counts as down if it is still silent after this.
	unlinkedAfter = 10 * time.Second
)

// unreachableAfter leaves time to ping every seat.
func unreachableAfter(seats int) time.Duration { return soundAfter + time.Duration(seats+1)*soundEvery }

// watchReach finds the other ledgers of which no validator answers. The ledger itself notices that only when a tree needs one.
// It also tries the idle links between seats, which a ledger may need only after its leader has failed.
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
		n.mesh.SoundSeats(time.Now().Add(-soundAfter))
		r := n.current.Load()
		if r == nil {
			continue
		}
		if r.driver.View().IsObserver(n.self[:]) { // It has no links to other ledgers.
			clear(watchedSince)
			continue
		}
		var silent []string
		now, seat := time.Now(), turn+max(r.driver.Seat(), 0)
		for name, peer := range r.driver.View().Peers {
			if peer.Expelled || watchedSince[name].IsZero() {
				watchedSince[name] = now
				continue
			}
			seats := peer.Validators.Seats()
			heard := n.mesh.Sound(name, seat%seats, now.Add(-soundAfter))
			if min(now.Sub(heard), now.Sub(watchedSince[name])) > unreachableAfter(seats) {
				silent = append(silent, name)
			}
		}
		slices.Sort(silent)
		n.unreachable.Store(&silent)
	}
}
