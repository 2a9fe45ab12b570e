package courier

import (
	"slices"
	"time"

	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Report tells the validator in use of the calls that are kept back. If some are starved, that counts as its being busy, since
// its allowances may be lies.
func (c *Courier) Report(now time.Time, backlogs []*wire.Backlog, starved bool) {
	if s := c.seats.records[c.seats.current].session; s != nil && s.greeted && len(backlogs) > 0 {
		s.mu.Lock()
		s.backlogs = backlogs
		s.mu.Unlock()
		s.ask()
	}
	if starved {
		c.seats.busy(now, c.seats.current)
	}
}

func (c *Courier) takeAllowances(s *session, update *wire.Update, statements []receipt.Statement) {
	s.allows = s.allows || len(update.Allowances) > 0
	decides := func(statement receipt.Statement) bool { return statement.GetOutcome() != nil }
	if c.Allowed != nil && (len(update.Allowances) > 0 || !s.allows && slices.ContainsFunc(statements, decides)) {
		c.Allowed(update.Allowances)
	}
}
