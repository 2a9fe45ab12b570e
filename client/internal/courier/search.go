package courier

import (
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client/internal/dial"
)

// A validator may fail because it has retired, so the courier then looks for handovers. That takes a new connection to each
// address, and on a full link those would make more validators seem silent. So silence sends it only to the seeds. It is about
// to try the other validators anyway, and one that answers shows the handovers with its proofs. One that is cut off from its
// ledger answers without proofs, so when an errand is overdue, those that answer are asked over the connections that they have.
// They are all searched only once a connection that was needed has ended.

const searchGap = time.Second

// search runs in the background, never twice at once, and at most once in searchGap.
type search struct {
	notBefore time.Time
	running   atomic.Bool
}

func (s *search) due(now time.Time) bool { return now.After(s.notBefore) && !s.running.Load() }

func (s *search) begin(now time.Time, run func()) {
	if s.due(now) {
		s.running.Store(true)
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

func (c *Courier) searchSessions(now time.Time) {
	if !c.sessionSearch.due(now) {
		return
	}
	var conns []*dial.Line
	for seat := range c.seats.records {
		if c.seats.answers(seat) {
			conns = append(conns, c.seats.records[seat].session.conn)
		}
	}
	if len(conns) > 0 {
		c.sessionSearch.begin(now, func() { dial.DiscoverOn(c.ctx, c.Trust, c.Ledger, conns) })
	}
}

func (c *Courier) searchValidators(now time.Time) {
	if c.hasFailedLongEnough(now) {
		c.validatorSearch.begin(now, func() { dial.Discover(c.ctx, c.Trust, c.Ledger, nil) })
	}
}
