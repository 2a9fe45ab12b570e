// Package courier gets signed requests into one ledger's blocks, and brings back what the ledger certifies about them.
//
// It talks to one validator at a time, the leader if it can, and takes no validator's word for anything final. It
// leaves one that hangs up, falls silent or sends a false proof. A validator can also look healthy and sit on a request,
// which from outside is like a tree that waits for a lock. So an overdue request is sent to a second validator as
// well, and the first is blamed only if the certified times then show that the delay was not in the tree.
//
// Sending a request again is always safe, and a wrong suspicion costs one hop, since any validator forwards to the leader.
package courier

import (
	"context"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client/internal/loop"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	// Tick is how often Sweep wants to be called while there are errands.
	Tick = 25 * time.Millisecond

	overdueAfter = time.Second // plus twice what a tree usually takes
	overdueCap   = 8 * time.Second
	blameAfter   = overdueAfter / 2
	busyCap      = time.Second
)

// Owner is told what becomes of an errand, short of its certified answer.
type Owner interface {
	// Bounced says that a validator was busy. The errand will be sent again at a time, unless the owner parks it, and so
	// undertakes to resume it after that, unless it is answered first.
	Bounced(now, again time.Time) (parked bool)
	// Denied says that so many validators have given this code that an honest one has. The errand has ended. If taken is
	// set, another validator had it before, so it may have run.
	Denied(decline *wire.Decline, taken bool)
}

// Errand is one signed request on its way.
type Errand struct {
	item  *wire.Item
	owner Owner
	pages int // 1 if its answer is a page

	leftAt time.Time // when it began to be signed
	holder *session  // nil while it waits for sendAt
	// queuedAt is the session whose writer is yet to take it. Writers pass over an errand that has since ended or moved.
	queuedAt atomic.Pointer[session]
	sendAt   time.Time
	parked   bool
	// The present wait began at since, and is overdue at overdueAt.
	since, overdueAt time.Time
	seat             int
	rescues          int
	sends, bounces   int
	// stalls counts the bounces since the ledger last answered any errand, and bouncedAt is the time of the last.
	stalls    int
	bouncedAt time.Time
	// Bitmaps of seats. The slow ones have had it in the present wait, and let it become overdue. Those that it has
	// passed said to try another.
	sent, slow, passed uint32
	denied             denials
	// knownHeight is the last block that the client had seen when the errand's key was first denied.
	knownHeight uint64
}

// Sent reports whether any validator has been given the request.
func (e *Errand) Sent() bool { return e.sent != 0 }

// Resent reports whether more than one block may have seen the request.
func (e *Errand) Resent() bool { return e.sends-e.bounces > 1 }

// Config describes a courier.
type Config struct {
	Trust  *receipt.Trust
	Ledger string
	// Seeds are more addresses to ask for handovers, by ledger.
	Seeds map[string][]string
	// Recalled is the latest certificate that an earlier client had, or nil. It has not been checked.
	Recalled *wire.Certificate
	// Loop is the only goroutine that may use the courier, and is the one that calls back.
	Loop *loop.Loop
	// Deliver is given every statement of the current epoch that a validator proves.
	Deliver func(now time.Time, statement receipt.Statement)
	// Applied is given commits once all their participants have certified that they have applied them.
	Applied func([]Commit)
	// Allowed, if set, is given the allowances that the validator in use states, or none if that answers a call without any.
	Allowed func([]*wire.Allowance)
}

// Courier carries one ledger's errands.
type Courier struct {
	Config
	ctx       context.Context
	seats     seats
	errands   map[uint64]*Errand
	tag       uint64
	timetable timetable
	// No errand is overdue, or due to be sent again, before dueAt.
	dueAt time.Time
	// progressAt is when an errand last had a certified answer.
	progressAt time.Time
	// usual is a smoothed upper estimate of how long a tree runs, by certified times that no validator can stretch.
	usual time.Duration
	// tolerance is the sweeps of silence that false alarms have added to the usual allowance.
	tolerance   int
	toleratedAt time.Time
	crowding
	// These look for handovers, at the seeds, at the known validators, and at those that have answered a session.
	seedSearch, validatorSearch, sessionSearch search
	peerSearches                               map[string]*peerSearch
	trouble                                    error
	// slowUntil is how long the client's own uplink is still known to be slow.
	slowUntil time.Time
	// busyAt is when more of a slow update last arrived, on any session.
	busyAt time.Time
	seen   seen
	quiet  time.Duration
}

// New returns a courier that connects when it first has an errand, and hangs up when the context ends.
func New(ctx context.Context, config Config) *Courier {
	c := &Courier{
		Config: config, ctx: ctx, seats: newSeats(config.Trust.Validators(config.Ledger)),
		errands: map[uint64]*Errand{}, peerSearches: map[string]*peerSearch{},
	}
	c.recall()
	return c
}

// Busy reports whether there are errands.
func (c *Courier) Busy() bool { return len(c.errands) > 0 }

// Trouble returns the last failure of a connection or reason to be busy, unless the ledger has certified something since.
func (c *Courier) Trouble() error { return c.trouble }

// Send begins an errand, which goes on until it is ended or denied.
func (c *Courier) Send(now time.Time, item *wire.Item, owner Owner) *Errand {
	c.tag++
	item.Tag = c.tag
	e := &Errand{item: item, owner: owner, leftAt: c.timetable.leftAt}
	c.errands[item.Tag] = e
	c.dispatch(now, e, c.seats.choose(now))
	c.beginWait(now, e)
	return e
}

// Progress says that an errand has had a certified answer, on which the ledger spent ran. That shows whether a
// validator sat on it, or denied it falsely. Unless it is ended, it waits for another, and is no longer parked.
func (c *Courier) Progress(now time.Time, e *Errand, ran time.Duration) {
	blamed := e.denied.seats()
	if now.Sub(e.since)-ran > blameAfter {
		blamed |= e.slow
	}
	// If more than the faulty ones were slow, it was the ledger that was.
	for ; blamed != 0 && bits.OnesCount32(blamed) <= c.seats.set.Faulty(); blamed &= blamed - 1 {
		c.seats.shun(now, bits.TrailingZeros32(blamed))
	}
	e.denied, e.parked, c.progressAt, c.quiet = denials{}, false, now, 0
	c.beginWait(now, e)
}

// Ran records how long a tree ran by its root's certified times.
func (c *Courier) Ran(ran time.Duration) {
	if ran > c.usual {
		c.usual += (ran - c.usual) / 8
	} else {
		c.usual -= (c.usual - ran) / 128
	}
}

// End ends an errand.
func (c *Courier) End(e *Errand) {
	c.overtake(e)
	e.release()
	delete(c.errands, e.item.Tag)
}

func (e *Errand) release() {
	if e.holder != nil {
		e.queuedAt.Store(nil)
		e.holder.owed--
		e.holder.pages -= e.pages
		e.holder = nil
	}
}

func (c *Courier) beginWait(now time.Time, e *Errand) {
	e.since, e.slow, e.rescues = now, 0, 0
	e.overdueAt = now.Add(c.overdue(0))
	c.note(e)
}

// note has Sweep look at an errand in time.
func (c *Courier) note(e *Errand) {
	if e.overdueAt.Before(c.dueAt) {
		c.dueAt = e.overdueAt
	}
	if e.holder == nil && e.sendAt.Before(c.dueAt) {
		c.dueAt = e.sendAt
	}
}

// overdue backs off only once an honest validator must have had the errand.
func (c *Courier) overdue(rescues int) time.Duration {
	first := overdueAfter + 2*c.usual + 3*time.Duration(c.slack)*Tick
	return min(first<<min(max(rescues+1-c.seats.set.Faulty(), 0), 3), overdueCap)
}

// resend avoids the seats that have failed an errand, until that would leave too few.
func (c *Courier) resend(now time.Time, e *Errand, avoid uint32) {
	avoid |= e.denied.seats()
	if bits.OnesCount32(avoid|e.slow) <= 2*c.seats.set.Faulty() {
		avoid |= e.slow
	}
	c.dispatch(now, e, c.seats.other(now, avoid, e.seat))
	c.note(e)
}

func (c *Courier) dispatch(now time.Time, e *Errand, seat int) {
	e.release()
	e.seat = seat
	s := c.session(now, seat)
	if s == nil {
		e.sendAt = c.seats.records[seat].redialAt
		return
	}
	if seat != c.seats.current {
		s.neededAt = now
	}
	e.holder = s
	s.owed++
	if s.pages == 0 {
		s.newestTag, s.overtaken = c.tag, false
	}
	s.pages += e.pages
	s.pending = append(s.pending, e)
}

// session returns nil if the seat's last connection failed only just now.
func (c *Courier) session(now time.Time, seat int) *session {
	record := &c.seats.records[seat]
	if record.session == nil && !now.Before(record.redialAt) {
		record.session = c.open(seat)
	}
	return record.session
}

// Flush hands errands to their connections. One that has not answered yet gets none, so that trying a dead validator
// costs a handshake and not a backlog.
func (c *Courier) Flush() {
	for seat := range c.seats.set.Seats() {
		if s := c.seats.records[seat].session; s != nil && s.greeted {
			s.flush()
		}
	}
}

// Sweep leaves silent validators, and sends again what is due.
func (c *Courier) Sweep(now time.Time) {
	c.followRotation(now)
	c.watchLinks(now)
	c.countQuiet(now)
	for seat := range c.seats.set.Seats() {
		if s := c.seats.records[seat].session; s != nil {
			c.listen(now, s)
		}
	}
	if now.Before(c.dueAt) {
		return
	}
	c.dueAt = now.Add(overdueCap)
	for _, e := range c.errands {
		switch {
		case e.parked:
		case now.After(e.overdueAt) && c.inTransit(now, e):
			e.overdueAt = now.Add(c.overdue(0))
			c.note(e)
		case now.After(e.overdueAt):
			c.rescue(now, e)
		case e.holder == nil && !now.Before(e.sendAt):
			c.resend(now, e, 0)
		default:
			c.note(e)
		}
	}
}

// rescue sends an overdue errand to another validator.
func (c *Courier) rescue(now time.Time, e *Errand) {
	e.rescues++
	e.slow |= 1 << e.seat
	e.overdueAt = now.Add(c.overdue(e.rescues))
	c.resend(now, e, 1<<e.seat)
	c.searchSessions(now)
}

func (c *Courier) decline(now time.Time, s *session, decline *wire.Decline) {
	e := c.errands[decline.GetTag()]
	if e == nil || e.holder != s {
		return
	}
	e.release()
	if decline.Code == request.Busy {
		c.trouble = fmt.Errorf("validator %s said: %.1024s", s.validator.GetName(), decline.Reason)
	}
	if decline.Code == request.Busy && decline.TryAnother {
		// This says nothing about the ledger's load, so the owner is not told. Each seat is believed once for an errand, or
		// liars could pass it back and forth with no pause.
		c.seats.shun(now, s.seat)
		if seat := uint32(1) << s.seat; e.passed&seat == 0 {
			e.passed, e.bounces = e.passed|seat, e.bounces+1
			c.resend(now, e, seat)
			return
		}
	}
	if decline.Code == request.Busy {
		// While the ledger is working a backlog off, a growing pause would only make the oldest errands the last to be taken.
		if c.progressAt.After(e.bouncedAt) {
			e.stalls = 0
		}
		e.sendAt = now.Add(min(max(time.Duration(decline.RetryAfterMs)*time.Millisecond, Tick<<min(e.stalls, 8)), busyCap))
		e.bounces, e.stalls, e.bouncedAt = e.bounces+1, e.stalls+1, now
		c.note(e)
		if e.item.GetQuery() == nil { // Too many queries must not drive a client's calls away from the leader.
			c.seats.busy(now, s.seat)
		}
		e.parked = e.owner.Bounced(now, e.sendAt)
		return
	}
	if c.isOutdated(e, decline) {
		e.sendAt, e.bounces = now.Add(Tick), e.bounces+1
		c.note(e)
		return
	}
	agreeing := e.denied.add(s.seat, decline)
	if agreeing <= c.seats.set.Faulty() {
		c.resend(now, e, 0)
		return
	}
	c.End(e)
	e.owner.Denied(decline, e.sent != e.denied.seats())
}

// reassign sends everything that a session owes to another validator.
func (c *Courier) reassign(now time.Time, s *session) {
	for _, e := range c.errands {
		if e.holder == s {
			e.overdueAt = now.Add(c.overdue(e.rescues))
			c.resend(now, e, 1<<s.seat)
		}
	}
}

func (c *Courier) followRotation(now time.Time) {
	set := c.Trust.Validators(c.Ledger)
	if set.Seats() != c.seats.set.Seats() {
		for _, e := range c.errands {
			e.denied, e.slow = denials{}, 0 // They were counted against another number of liars.
		}
	}
	for _, s := range c.seats.update(set) {
		s.hangUp()
		c.reassign(now, s)
	}
}
