package mesh

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// An expelled ledger keeps its links, since it may yet deliver decisions. But it can sign handovers and open connections without
// end, so both are rationed. What is over the ration is refused and not kept waiting, and an honest ledger dials again.
const (
	// expelledHandovers are followed at once, and after those one a second.
	expelledHandovers = 4 * helloHandovers
	// expelledGreetEvery is the least time between two connections of one link.
	expelledGreetEvery = redialEvery
)

var errRationed = errors.New("its ledger is expelled, and has had its turn")

func (d *directory) isExpelled(ledger string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Contains(d.roster.Expelled, ledger)
}

// handoverRation has no limit unless the ledger is expelled. Only genuine handovers use it up, so a stranger cannot.
func (d *directory) handoverRation(ledger string) *rate.Limiter {
	if !d.isExpelled(ledger) {
		return rate.NewLimiter(rate.Inf, 1)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rations[ledger] == nil {
		d.rations[ledger] = rate.NewLimiter(rate.Every(time.Second), expelledHandovers)
	}
	return d.rations[ledger]
}

// greetsTooSoon keeps replaced connections from piling up behind a reader that waits for its sender's budget.
func (m *Mesh) greetsTooSoon(l *link) bool {
	if !m.directory.isExpelled(l.Ledger) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last != nil && time.Since(l.last.greetedAt) < expelledGreetEvery
}
