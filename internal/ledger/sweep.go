package ledger

import (
	"cmp"
	"math"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// sweep is every timer of the protocol.
func (l *timers) sweep() {
	l.startDue()
	if l.clock.TimeMs-l.chain.SweepMs < limits.SweepMs {
		return
	}
	l.chain.SweepMs, l.parkedBytes = l.clock.TimeMs, 0
	l.watchPeers()
	l.eachForest(func(f *forest) {
		if l.rings(f) {
			f.alarm = alarm{math.MaxInt64, math.MaxInt64, math.MaxInt64}
			f.each(l.checkTimers)
		}
	})
	witnessing{l.strand}.endPatience()
	l.reviewSome(l.holds.Waiting())
	l.settle()
	l.forget()
	l.forgetDryRuns()
}

// alarm is the earliest that a timer of any tree in a forest can be due. Nearly all trees end long before their timers, so
// keeping those sorted would cost more than a walk every few seconds. An alarm may ring for nothing, and so it is not saved.
type alarm struct {
	// timeMs is by the ledger's time or its horizon. The others are by the active clock, and askMs needs a root in touch.
	timeMs, activeMs, askMs int64
}

func (l *timers) rings(f *forest) bool {
	c := l.clock
	return max(c.TimeMs, c.Horizon) >= f.alarm.timeMs || c.ActiveMs >= f.alarm.activeMs ||
		f.root != nil && !f.root.Suspected && c.ActiveMs >= f.alarm.askMs
}

// setAlarm makes sure that checkTimers is called by the time that it has something to do for a tree.
func (l *presences) setAlarm(p *presence) {
	a, t := &p.forest.alarm, p.Tree
	if p.isRoot() {
		a.timeMs = min(a.timeMs, p.Attempt.DeadlineMs, t.LeaseEnd)
		if p.LentPriority != 0 {
			a.activeMs = 0
		}
		return
	}
	switch {
	case p.LeaseOver:
	case l.clock.TimeMs < t.LeaseEnd:
		a.timeMs = min(a.timeMs, t.LeaseEnd)
	default:
		a.activeMs = min(a.activeMs, p.shortestLease())
	}
	a.askMs = min(a.askMs, p.AskAtMs)
	if !p.Parked {
		a.activeMs = min(a.activeMs, p.ParkAtMs)
	}
}

func (l *timers) checkTimers(p *presence) {
	switch {
	case l.timedOut(p):
		l.timeOut(p)
	case p.isRoot():
		l.spreadAge(p)
	case l.clock.ActiveMs >= p.AskAtMs && !p.forest.root.Suspected: // The root is in touch, and the tree is long overdue.
		p.AskAtMs = l.clock.ActiveMs + limits.AskEveryMs
		l.sendNotice(p)
	case l.clock.ActiveMs >= p.ParkAtMs && !p.Parked:
		l.park(p)
	}
	if !p.left {
		l.setAlarm(p)
	}
}

// reviewSome reviews as many waiting trees as a budget covers. The oldest come first for half of it, and the rest goes to a
// run that begins at random, so that none is passed over for good.
func (l *timers) reviewSome(waiting []*hold.Owner) {
	pressed := &hold.Group{Has: l.pressedForTime}
	review := func(trees []*hold.Owner) (left []*hold.Owner) {
		for end := l.spent() + l.meter.budget/2; len(trees) > 0 && l.spent() <= end; trees = trees[1:] {
			l.reviewWaits(trees[0], pressed)
		}
		return trees
	}
	if left := review(waiting); len(left) > 0 {
		review(left[l.random.Uint64()%uint64(len(left)):])
	}
}

// wakeAt returns when the next block is wanted, or 0 if there is nothing to run or to watch.
func (l *timers) wakeAt() int64 {
	if l.meter.queued > 0 && l.neediest() != nil || l.rooted.postponed > 0 {
		return l.clock.TimeMs
	}
	if l.rooted.due > 0 && !l.closed() {
		return l.clock.TimeMs + 1
	}
	awaited := func(p *peer) bool {
		soon := l.waitsUntil(p) != 0 && p.WaitsUntilMs < l.clock.TimeMs+limits.ClockLeadMs
		return soon || p.trees.first != nil || !p.Suspected && p.Silence(l.clock.ActiveMs) >= 0
	}
	forTimers := agenda{l.state}.wakeAt()
	if l.undecided() == 0 && !slices.ContainsFunc(l.peers, awaited) {
		return forTimers
	}
	return min(l.clock.TimeMs+limits.TickMs, cmp.Or(forTimers, never))
}

// waitsUntil returns the stamp of a peer's next batch, if that could not be consumed now.
func (l *peering) waitsUntil(p *peer) int64 {
	if p.WaitsUntilMs <= l.latestStamp() {
		return 0
	}
	return p.WaitsUntilMs
}

// watchPeers probes the ledgers that trees need, and fails those trees when one goes missing. While one is late it
// probes them all, to learn whether this ledger is the one that is cut off.
func (l *timers) watchPeers() {
	now := l.clock.ActiveMs
	doubt := slices.ContainsFunc(l.peers, func(p *peer) bool { return !p.Suspected && p.Late(now) })
	for _, other := range l.peers {
		if other.Interest > 0 || doubt && other.Used() || l.lagIsStale(other) {
			other.Probe(now)
		}
		if other.Watch(l.format(), now) {
			l.lose(other)
		}
	}
}

// meetPeers measures the round trips that no tree has needed yet. A peer that is cut off before its first use would otherwise be
// given as long as a very distant one. It waits for a block that has nothing else to do, which even a busy ledger starts with.
func (l *timers) meetPeers(block *Block) {
	work := len(block.Calls) + len(block.Queries) + len(block.Decrees) + l.undecided() + l.meter.queued
	if !l.has(rule.PeersGreeted) || work > 0 {
		return
	}
	for _, other := range l.peers {
		if !other.absent() && !l.unheard(other) && (other.Received > 0 || len(block.Deliveries) == 0) {
			other.Meet(l.clock.ActiveMs)
		}
	}
}

// timedOut reports whether a root must abort a tree, or a participant may let its lease lapse. A participant asks its active
// time as well, so that a leap of its clocks ends no lease early.
func (l *timers) timedOut(p *presence) bool {
	if p.isRoot() {
		return l.overdue(p)
	}
	return !p.LeaseOver && l.clock.TimeMs >= p.Tree.LeaseEnd && l.clock.ActiveMs >= p.shortestLease()
}

// shortestLease is the active time before which a participant's lease does not lapse.
func (p *presence) shortestLease() int64 {
	return p.JoinedMs - int64(p.ElapsedMs) + allowedMs(p.Tree)
}

// elapsedMs is how much of a tree's time has surely passed. Only the root may read that off its clock.
func (l *presences) elapsedMs(p *presence) uint32 {
	elapsed := int64(p.ElapsedMs) + l.clock.ActiveMs - p.JoinedMs
	if p.isRoot() {
		elapsed = l.clock.TimeMs - p.Tree.StartedMs
	}
	return uint32(min(max(elapsed, 0), allowedMs(p.Tree)))
}

func (l *timers) timeOut(p *presence) {
	if p.isRoot() || p.unfinished() {
		l.failTree(p, l.deadlinePassed(), nil)
	}
	if !p.isRoot() && !p.left {
		p.LeaseOver = true
		l.returnSpare(p)
		if l.holds.EndLease(&p.owner) {
			l.unpark(p)
			l.clock.Horizon = max(l.clock.Horizon, p.Tree.LeaseEnd)
		}
	}
}

// reviewWaits also has a dry run look again, since nothing else wakes it.
func (l *timers) reviewWaits(owner *hold.Owner, pressed *hold.Group) {
	if owner.Private {
		for _, waiter := range owner.Waiters() {
			l.wake(l.segmentOf(waiter))
		}
		l.holds.Cancel(owner)
	}
	for _, waiter := range slices.Clone(owner.Waiters()) {
		switch fault := l.reviewWait(waiter, pressed); {
		case fault == nil:
			continue
		case waiter.IsGuess():
			l.failTree(l.presenceOf(owner.Root, owner.Serial), fault, nil)
		default:
			l.failSegment(l.segmentOf(waiter), fault)
		}
		return
	}
}

// reviewWait wounds the younger trees that have kept a waiter too long, or returns why it should wait no longer.
// Nothing waits behind a tree whose root is suspected, since one waiting writer would then block every reader.
//
// A turn at a log is as old as its oldest tree. Two turns that wait for each other have trees of every age, so they would
// otherwise wound each other, and only one tree of the two would commit.
func (l *timers) reviewWait(waiter *hold.Waiter, pressed *hold.Group) *wire.Fault {
	if l.holds.Recheck(waiter) {
		return nil
	}
	if waiter.ForFunds {
		l.lendAge(waiter)
		if l.fundsWaitIsOver(waiter, pressed) && !l.overtake(waiter) {
			return l.fault(contract.Conflict, reason.FundsDepend, waiter.Key())
		}
		return nil
	}
	if l.yieldsToLater(waiter) {
		return l.fault(contract.Conflict, reason.LineTooLong, waiter.Key())
	}
	waited, blockers := l.clock.ActiveMs-waiter.SinceMs, l.holds.Blockers(waiter)
	spared := l.holds.WaitsForTurn(waiter) && len(blockers) > 0 && blockers[0].Compare(waiter.Owner.Age) < 0
	for _, blocker := range blockers {
		if root := l.streams[blocker.Root]; root != nil && root.absent() {
			fault := l.unavailable(root)
			stranded := l.fault(fault.Code, reason.Stranded, waiter.Key(), l.name, blocker.Root)
			fault.Cause, fault.Details = stranded.Cause, stranded.Details
			return fault
		}
		holder := l.presenceOf(blocker.Root, blocker.Serial)
		if !spared && blocker.Compare(waiter.Owner.Age) > 0 && waited > l.patience(holder) {
			l.wound(holder, waiter)
		}
	}
	return nil
}

// patience is how long a younger holder is given to finish by itself. A deadlock lasts that long, and the calls that queue up
// meanwhile make the next one likelier, so it is no more than one round trip.
func (l *timers) patience(holder *presence) int64 {
	var slowest int64
	for _, other := range holder.peers {
		slowest = max(slowest, other.RoundTripMs)
	}
	if l.has(rule.PromptWounds) {
		return max(slowest, limits.SweepMs)
	}
	return limits.WoundAfterMs + 2*slowest
}

// wound asks a tree's root to abort it. The root may have committed it already, so it goes on running here.
// The reason names the tree's own hold. Where either is a prefix, the waiter's key is the other tree's business.
func (l *timers) wound(p *presence, waiter *hold.Waiter) {
	if !p.isRoot() && (p.Wounded || p.Failed) {
		return
	}
	fault := l.fault(contract.Conflict, reason.Wounded, l.holds.InTheWayOf(&p.owner, waiter).Key())
	if p.isRoot() {
		l.abort(p, fault, nil)
	} else {
		p.Wounded = true
		l.tellRoot(p, fault, nil)
	}
}
