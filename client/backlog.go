package client

import (
	"errors"
	"time"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// A call that has been sent must be followed to its outcome, however long that takes. So a client sends no more than the ledger
// will take soon, and nothing much to a ledger that is away. The rest wait unsent, and end when their patience does.

const (
	// No window is narrower than leastCalls.
	leastCalls = 4
	// The time to retry in a refusal of the client's own is how long its backlog will last, within these bounds.
	leastRetryAfter, mostRetryAfter = 500 * time.Millisecond, 10 * time.Second
	// Once a ledger has been quiet for longAway, its lanes keep only returnShare of their open calls as their windows, so that
	// their backlogs do not swamp it when it returns. They then grow only slowly for returnLasts.
	returnLasts = 5 * time.Second
	longAway    = 2 * courier.AwayAfter
	returnShare = 0.125
	// absenceCheck is how often all the flights to a ledger that is away are looked at.
	absenceCheck = 10 * courier.Tick
)

var (
	errBusy = errors.New("the ledger is busy, so the request was not sent")
	errAway = errors.New("the ledger cannot be reached or is making no blocks, so the request was not sent")
)

type callLane = lane[*flight, *flight]

// admit begins a flight's next attempt, or holds it back.
func (c *calls) admit(now time.Time, f *flight) {
	f.since = now
	f.lane.kept++
	if f.lane.isClear(now) && c.reaches(f.lane) {
		c.begin(f)
		return
	}
	if w := f.waiters[0]; w.once && f.outcome == nil && f.lane.allowance > 0 && !c.away() {
		w.retryUntil = now.Add(f.lane.queueFor(now))
		f.due = w.retryUntil
	}
	if !f.patientAt(now) {
		f.giveUp(now, c.route.unsent(f.lane.delay()))
		return
	}
	if !f.waiters[0].once {
		f.lane.foresee(now, f)
	}
	f.enter(held)
}

// lapses reports whether the first of a lane's held flights is to wait no longer.
func (c *calls) lapses(now time.Time, f *flight) bool {
	return !f.patientAt(now) || f.waiters[0].once && !c.away() && f.lane.swamped(now)
}

// lapse refuses such a flight.
func (c *calls) lapse(now time.Time, f *flight) {
	l, lapsed := f.lane, []*flight{f}
	if once := func(f *flight) bool { return f.waiters[0].once }; once(f) && !c.away() {
		lapsed = l.shed(now, f, once)
	}
	delay := l.delay()
	for _, f := range lapsed {
		f.giveUp(now, c.route.unsent(delay))
	}
}

// Allowance returns how many undecided calls of a submitter a ledger last allowed this client, or zero if it has not said. The
// client keeps further ones back by itself. A program can use this to leave its work where it is.
func (c *Client) Allowance(ledger, submitter string) int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if r := c.routes[ledger]; r != nil {
		if allowance, told := r.allowances.Load(submitter); told {
			return allowance.(int)
		}
	}
	return 0
}

// allowed takes the allowances in an update. With none, the validator is of a release that states none.
func (c *calls) allowed(allowances []*wire.Allowance) {
	if len(allowances) == 0 {
		for _, l := range c.lanes {
			l.allowance = 0
		}
		c.route.allowances.Clear()
	}
	for _, allowance := range allowances {
		if l := c.lanes[allowance.Submitter]; l != nil {
			l.allow(int(min(allowance.Calls, windowMax)))
			c.route.allowances.Store(allowance.Submitter, l.allowance)
		}
	}
}

// report tells the validator whose calls wait. A lane is starved if they are late for a tiny allowance, or if some have waited
// for long on end.
func (c *calls) report(now time.Time) {
	if now.Sub(c.reportedAt) < limits.Heartbeat {
		return
	}
	c.reportedAt = now
	var backlogs []*wire.Backlog
	starved := false
	for submitter, l := range c.lanes {
		waited, kept := l.waited(now), l.kept
		l.kept = 0
		if waited == 0 || l.allowance == 0 || c.away() {
			l.clearAt = now
			continue
		}
		backlogs = append(backlogs, &wire.Backlog{
			Submitter: submitter, WaitedMs: uint32(min(waited, time.Hour).Milliseconds()), Kept: int32(kept),
		})
		starved = starved || waited >= limits.QueueFor && l.allowance <= 4*leastCalls || now.Sub(l.clearAt) > 2*DefaultPatience
	}
	c.route.courier.Report(now, backlogs, starved)
}

func (c *calls) away() bool { return c.absence.absent || c.quiet >= courier.AwayAfter }

// reaches lets a few calls go to a ledger that is away, which find out when it is back. One that is absent has enough of those.
func (c *calls) reaches(l *callLane) bool {
	return l.open < leastCalls && !c.absence.absent || !c.away() && (!c.returning || c.allowance > 0)
}

// paceReturn renews the allowance of a ledger that has been long away, until its backlog is gone. Sent as fast as the ledger
// would take it, that would fill the ledgers which it shares with others.
func (c *calls) paceReturn() {
	held := 0
	for _, l := range c.lanes {
		held += l.held.Len()
	}
	c.returning = c.quiet >= longAway || c.returning && held > 0
	c.allowance = max(releasedPerSweep, int((1+releasedShare)*c.newPerSweep))
}

// unsent is the refusal of a request that no validator has seen, from a backlog that will last for some time.
func (r *route) unsent(delay time.Duration) *Error {
	if !r.calls.away() {
		return overloaded(r.ledger, delay)
	}
	refusal := refused(contract.Unavailable, r.ledger, r.explain(errAway))
	refusal.RetryAfter = leastRetryAfter
	return refusal
}

func overloaded(ledger string, delay time.Duration) *Error {
	refusal := refused(contract.Overloaded, ledger, errBusy)
	refusal.RetryAfter = min(max(delay, leastRetryAfter), mostRetryAfter)
	return refusal
}

// Bounced implements courier.Owner. A flight that has committed is only asking again, and is in no window.
func (f *flight) Bounced(now, again time.Time) (parked bool) {
	if f.stage == deciding {
		f.lane.park(now, again, f)
	}
	return f.stage == deciding
}

// release gives up on the held flights that are out of patience, and sends others while there is room.
func (c *calls) release(now time.Time, l *callLane) {
	for f, ok := l.held.Min(); ok && c.lapses(now, f); f, ok = l.held.Min() {
		c.lapse(now, f)
	}
	for f, ok := l.parked.Min(); ok && l.hasRoom(now); f, ok = l.parked.Min() {
		l.unpark(f)
		f.sentAt = now
		c.route.courier.Resume(now, f.errand)
	}
	for f, ok := l.next(now); ok && l.hasRoom(now) && c.reaches(l); f, ok = l.next(now) {
		if f.patientAt(now) {
			c.begin(f)
		} else {
			f.giveUp(now, c.route.unsent(l.delay()))
		}
	}
}

// followAbsence takes how long the ledger has given no sign of life. While it is away, a first attempt that has found no
// validator to be sent to ends with its patience.
func (c *calls) followAbsence(now time.Time, quiet time.Duration) {
	c.quiet = quiet
	if !c.away() || now.Sub(c.lookedAt) < absenceCheck {
		return
	}
	c.lookedAt = now
	for _, f := range c.flights {
		if f.neverSent() && !f.patientAt(now) {
			f.attempt = 0
			f.giveUp(now, c.route.unsent(f.lane.delay()))
		}
	}
	for _, l := range c.lanes {
		if quiet >= longAway {
			l.narrow(now.Add(returnLasts), returnShare)
		}
	}
}

func (f *flight) neverSent() bool {
	return f.stage == deciding && f.outcome == nil && !f.errand.Sent()
}
