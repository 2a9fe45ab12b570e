package courier

import (
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client/internal/dial"
)

// A validator may fail because it has retired, so the courier then looks for handovers. That takes a new connection to each
// address, and on a full link those would make more validators seem silent. So silence sends it only to the seeds. It is about
// to try the other validators anyway, and one that answers shows the handovers with its proofs. They are all searched only
// once a connection has ended.

const searchGap = time.Second

// search runs in the background, never twice at once, and at most once in searchGap.
type search struct {
	notBefore time.Time
	running   atomic.Bool
}

func (s *search) begin(now time.Time, run func()) {
	if now.After(s.notBefore) && !s.running.Swap(true) {
		s.notBefore = now.Add(searchGap)
		go func() {
			defer s.running.Store(false)
			run()
		}()
	}
}

func (c *Courier) searchSeeds(now time.Time) {
	c.seedSearch.begin(now, func() { dial.DiscoverAt(c.ctx, c.Trust, c.Ledger, c.Seeds[c.Ledger]) })
}

func (c *Courier) searchValidators(now time.Time) {
	c.validatorSearch.begin(now, func() { dial.Discover(c.ctx, c.Trust, c.Ledger, nil) })
}
