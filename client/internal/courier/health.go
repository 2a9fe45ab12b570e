package courier

import (
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Silence is counted in sweeps, not by the clock, so that a stall of this process is not blamed on a validator.
const (
	silentSweeps = int(3*limits.Heartbeat/Tick) + 2 // doubled after each false alarm
	// A leader that has missed one heartbeat is left as soon as another validator names a new one.
	scoutSweeps     = int(limits.Heartbeat/Tick) + 1
	silentSweepsCap = int(3 * time.Second / Tick)
	deadSweeps      = int(10 * time.Second / Tick)

	toleranceHalfLife = 10 * time.Second
	spareLife         = 10 * time.Second
)

var errSilent = errors.New("it has stopped answering")

// listen counts a sweep in which a session should have spoken.
func (c *Courier) listen(now time.Time, s *session) {
	if s.clogged() {
		c.fail(now, s, errSilent)
		return
	}
	if s.owed == 0 && s.greeted && !s.silent {
		s.quiet = 0
		return
	}
	s.quiet++
	if s.paging(now) || s.greeted && !s.silent && (s.receiving(now) || c.uploading(now, s)) {
		s.quiet = 0
	}
	switch {
	case s.quiet > deadSweeps:
		c.fail(now, s, errSilent)
	case s.quiet > silentSweeps+3*c.slack+c.tolerance && (!s.silent || s.owed > 0 && s.quiet%silentSweeps == 0):
		s.silent = true
		c.leave(now, s, errSilent)
	case c.doubts(s):
		c.scout(now, s)
	}
}

func (c *Courier) doubts(s *session) bool {
	return s != nil && s.leads && !s.silent && s.quiet > scoutSweeps+c.slack
}

// heard takes a session's update, whose excerpts have been checked and opened.
func (c *Courier) heard(now time.Time, s *session, update *wire.Update, statements []receipt.Statement) {
	c.noteBeat(now, update)
	if s.seat == c.seats.current {
		c.timetable.read(now, update, c.errands[update.TakenTag])
		c.takeAllowances(s, update, statements)
	}
	c.quiet = min(c.quiet, time.Duration(update.BlockAgeMs)*time.Millisecond)
	if len(statements) > 0 {
		c.trouble, c.crowdSearchAt = nil, time.Time{}
		c.seats.proved(now, s.seat)
	}
	for _, statement := range statements {
		c.Deliver(now, statement)
		c.followParticipants(now, statement.GetAwaited())
	}
	c.followRotation(now)
	if c.seats.records[s.seat].session != s {
		return
	}
	if s.silent && s.quiet <= silentSweepsCap {
		c.tolerance = min(silentSweeps+2*c.tolerance, silentSweepsCap)
		c.toleratedAt = now
		c.seats.pardon(now, s.seat)
	} else if c.tolerance > 0 && now.Sub(c.toleratedAt) > toleranceHalfLife {
		c.tolerance, c.toleratedAt = c.tolerance/2, now
	}
	s.finishUpdate()
	s.greeted, s.silent, s.quiet, s.leads = true, false, 0, int(update.Leader) == s.seat
	for _, decline := range update.Declines {
		c.decline(now, s, decline)
	}
	old := c.seats.records[c.seats.current].session
	s.scout = nil
	if c.doubts(old) && old.scout == nil {
		old.scout = s
	}
	if c.doubts(old) && update.Leader >= 0 && int(update.Leader) != old.seat {
		old.silent = true
		c.leave(now, old, errSilent)
	}
	if s.seat == c.seats.current {
		c.followLeader(now, int(update.Leader))
	}
	c.dropSpares(now)
}

// dropSpares hangs up on the other validators while the leader answers, unless they have lately been needed.
func (c *Courier) dropSpares(now time.Time) {
	leader := c.seats.records[c.seats.current].session
	if !c.seats.answers(c.seats.current) || !leader.leads || c.doubts(leader) {
		return
	}
	for seat := range c.seats.set.Seats() {
		if s := c.seats.records[seat].session; s != leader && c.seats.answers(seat) && s.owed == 0 && now.Sub(s.neededAt) > spareLife {
			c.fail(now, s, nil)
		}
	}
}

// followLeader moves to the seat that the current validator names, but only once that one has answered.
func (c *Courier) followLeader(now time.Time, leader int) {
	if leader < 0 || leader >= c.seats.set.Seats() || c.seats.shunned(now, leader) {
		return
	}
	c.session(now, leader)
	if c.seats.answers(leader) {
		c.seats.current = leader
	}
}

// fail closes a session that has broken, or lied.
func (c *Courier) fail(now time.Time, s *session, cause error) {
	s.hangUp()
	record := &c.seats.records[s.seat]
	if record.session != s {
		return
	}
	record.session = nil
	if s.owed > 0 || !s.greeted || s.silent {
		needed := s.owed > 0 || !c.seats.answers(c.seats.current)
		c.leave(now, s, cause)
		if needed {
			c.searchValidators(now)
		}
	}
}

func (c *Courier) leave(now time.Time, s *session, cause error) {
	c.trouble = fmt.Errorf("validator %s at %s: %w", s.validator.Name, s.validator.ApiAddress, cause)
	c.seats.records[s.seat].failed(now)
	c.seats.shun(now, s.seat)
	c.turnToScout(now, s)
	c.reassign(now, s)
	c.searchSeeds(now)
}
