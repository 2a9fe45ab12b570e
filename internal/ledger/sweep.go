package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// sweep is every timer of the protocol. It looks at all undecided trees, which costs less than keeping them sorted.
func (l *Ledger) sweep() {
	if l.clock.TimeMs-l.chain.SweepMs < limits.SweepMs {
		return
	}
	l.chain.SweepMs = l.clock.TimeMs
	l.watchPeers()
	var waiting []*presence
	l.eachPresence(func(p *presence) bool { return l.timedOut(p) || l.asksAgain(p) || len(p.owner.Waiters()) > 0 }, func(p *presence) {
		switch {
		case l.timedOut(p):
			l.timeOut(p)
		case l.asksAgain(p):
			p.AskAtMs = l.clock.ActiveMs + limits.AskEveryMs
			l.sendNotice(p)
		default:
			waiting = append(waiting, p)
		}
	})
	l.reviewSome(waiting)
	l.settle()
	l.forget()
}

// reviewSome reviews as many waiting trees as a budget covers. The oldest come first for half of it, and the rest goes to a
// run that begins at random, so that none is passed over for good.
func (l *Ledger) reviewSome(waiting []*presence) {
	review := func(trees []*presence) (left []*presence) {
		for end := l.spent() + l.meter.budget/2; len(trees) > 0 && l.spent() <= end; trees = trees[1:] {
			l.reviewWaits(trees[0])
		}
		return trees
	}
	if left := review(waiting); len(left) > 0 {
		review(left[l.random.Uint64()%uint64(len(left)):])
	}
}

// wakeAt returns when the next block is wanted, or 0 if there is nothing to run or to watch.
func (l *Ledger) wakeAt() int64 {
	if l.meter.queued > 0 {
		return l.clock.TimeMs
	}
	awaited := func(p *peer) bool {
		soon := l.waitsUntil(p) != 0 && p.WaitsUntilMs < l.clock.TimeMs+limits.ClockLeadMs
		return soon || !p.Suspected && p.Silence(l.clock.ActiveMs) >= 0
	}
	if len(l.presences) == 0 && !slices.ContainsFunc(l.peers, awaited) {
		return 0
	}
	return l.clock.TimeMs + limits.TickMs
}

// waitsUntil returns the stamp of a peer's next batch, if that could not be consumed now.
func (l *Ledger) waitsUntil(p *peer) int64 {
	if p.WaitsUntilMs <= l.latestStamp() {
		return 0
	}
	return p.WaitsUntilMs
}

// watchPeers probes the ledgers that trees need, and fails those trees when one goes missing. While one is late it
// probes them all, to learn whether this ledger is the one that is cut off.
func (l *Ledger) watchPeers() {
	now := l.clock.ActiveMs
	doubt := slices.ContainsFunc(l.peers, func(p *peer) bool { return !p.Suspected && p.Late(now) })
	for _, other := range l.peers {
		if other.Interest > 0 || doubt && other.Used() {
			other.Probe(now)
		}
		if other.Watch(now) {
			l.lose(other)
		}
	}
}

// timedOut reports whether a root must abort a tree, or a participant may let its lease lapse. A participant asks its active
// time as well, so that a leap of its clocks ends no lease early.
func (l *Ledger) timedOut(p *presence) bool {
	if p.isRoot() {
		return l.overdue(p)
	}
	t := p.Tree
	return !p.LeaseOver && l.clock.TimeMs >= t.LeaseEnd && l.clock.ActiveMs-p.JoinedMs >= t.LeaseEnd-t.StartedMs-limits.LeaseGraceMs
}

// asksAgain reports whether a participant should remind a root that is in touch of a tree that is long overdue.
func (l *Ledger) asksAgain(p *presence) bool {
	return !p.isRoot() && l.clock.ActiveMs >= p.AskAtMs && !l.streams[p.Tree.Root].Suspected
}

func (l *Ledger) timeOut(p *presence) {
	if p.isRoot() || len(p.segments) > 0 {
		l.failTree(p, l.deadlinePassed(), nil)
	}
	if !p.isRoot() && p.arrival != nil {
		p.LeaseOver = true
		if l.holds.EndLease(&p.owner) {
			l.clock.Horizon = max(l.clock.Horizon, p.Tree.LeaseEnd)
		}
	}
}

func (l *Ledger) reviewWaits(p *presence) {
	for _, waiter := range slices.Clone(p.owner.Waiters()) {
		if fault := l.reviewWait(waiter); fault != nil {
			l.failSegment(p.segmentAt([]byte(waiter.Path)), fault)
			return
		}
	}
}

// reviewWait wounds the younger trees that have kept a waiter too long, or returns why it should wait no longer.
// Nothing waits behind a tree whose root is suspected, since one waiting writer would then block every reader.
func (l *Ledger) reviewWait(waiter *hold.Waiter) *wire.Fault {
	waited := l.clock.ActiveMs - waiter.SinceMs
	if waiter.ForFunds {
		if waited > limits.FundsWaitMs {
			return l.fault(contract.Conflict, reason.FundsDepend, waiter.Key())
		}
		return nil
	}
	for _, blocker := range l.holds.Blockers(waiter) {
		if root := l.streams[blocker.Root]; root != nil && root.absent() {
			fault := l.unavailable(root)
			stranded := l.fault(fault.Code, reason.Stranded, waiter.Key(), l.name, blocker.Root)
			fault.Cause, fault.Details = stranded.Cause, stranded.Details
			return fault
		}
		if holder := l.presences[blocker.ID]; blocker.Compare(waiter.Owner.Age) > 0 && waited > l.patience(holder) {
			l.wound(holder, waiter)
		}
	}
	return nil
}

// patience is how long a younger holder is given to finish by itself.
func (l *Ledger) patience(holder *presence) int64 {
	var slowest int64
	for _, name := range holder.Peers {
		slowest = max(slowest, l.streams[name].RoundTripMs)
	}
	return limits.WoundAfterMs + 2*slowest
}

// wound asks a tree's root to abort it. The root may have committed it already, so it goes on running here.
// The reason names the tree's own hold. Where either is a prefix, the waiter's key is the other tree's business.
func (l *Ledger) wound(p *presence, waiter *hold.Waiter) {
	fault := l.fault(contract.Conflict, reason.Wounded, p.owner.InTheWayOf(waiter).Key())
	switch {
	case p.isRoot():
		l.abort(p, fault, nil)
	case !p.Wounded && !p.Failed:
		p.Wounded = true
		l.tellRoot(p, fault, nil)
	}
}
