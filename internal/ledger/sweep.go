package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// sweep is every timer of the protocol. It looks at all undecided trees, which costs less than keeping them sorted.
func (l *Ledger) sweep() {
	if l.clock.TimeMs-l.chain.SweepMs < limits.SweepMs {
		return
	}
	l.chain.SweepMs = l.clock.TimeMs
	l.watchPeers()
	l.eachPresence(func(p *presence) bool { return l.timedOut(p) || len(p.owner.Waiters()) > 0 }, func(p *presence) {
		if l.timedOut(p) {
			l.timeOut(p)
		} else {
			l.reviewWaits(p)
		}
	})
	l.settle()
	l.forget()
}

// wakeAt returns when the next sweep is wanted, or 0 if it has nothing to watch.
func (l *Ledger) wakeAt() int64 {
	awaited := func(p *peer) bool { return !p.Suspected && p.Silence(l.clock.ActiveMs) >= 0 }
	if len(l.presences) == 0 && !slices.ContainsFunc(l.peers, awaited) {
		return 0
	}
	return l.clock.TimeMs + limits.TickMs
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
		if !other.Watch(now) {
			continue
		}
		missing := other.Peer()
		l.eachPresence(func(p *presence) bool { return !p.Failed && slices.Contains(p.Peers, missing) }, func(p *presence) {
			if p.Tree.Root == missing {
				l.failTree(p, l.rootUnavailable(other), nil)
			} else {
				l.failTree(p, l.unavailable(missing), nil)
			}
		})
	}
}

func (l *Ledger) timedOut(p *presence) bool {
	if p.isRoot() {
		return l.overdue(p)
	}
	return !p.LeaseOver && l.clock.Logical >= p.Tree.LeaseEnd
}

func (l *Ledger) timeOut(p *presence) {
	if p.isRoot() || len(p.segments) > 0 {
		l.failTree(p, l.deadlinePassed(), nil)
	}
	if !p.isRoot() {
		p.LeaseOver = true
		l.holds.EndLease(&p.owner)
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
			return l.fault(contract.Conflict, "whether %s suffices depends on other trees", waiter.Key())
		}
		return nil
	}
	for _, blocker := range l.holds.Blockers(waiter) {
		if root := l.streams[blocker.Root]; root != nil && root.Suspected {
			fault := l.unavailable(blocker.Root)
			fault.Reason = clip(waiter.Key() + " is held by a tree whose root is out of reach: " + fault.Reason)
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
	fault := l.fault(contract.Conflict, "an older tree needs %s", p.owner.InTheWayOf(waiter).Key())
	switch {
	case p.isRoot():
		l.abort(p, fault, nil)
	case !p.Wounded && !p.Failed:
		p.Wounded = true
		l.sendFailure(&ledgerpb.Failure{Root: p.Tree.Root, Serial: p.Tree.Serial, Fault: fault}, p.Via)
	}
}
