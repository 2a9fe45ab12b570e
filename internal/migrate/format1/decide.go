package format1

import (
	"container/list"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/migrate/format1/hold"
	"harbourline.example/calltree/wire"
)

type committed struct {
	*format1pb.Committed
	key     string
	waiting int
}

type owedCommit struct {
	*committed
	holder int
}

func (l *Ledger) addHolder(p *presence, name string) {
	holder := l.streams[name]
	if holder == nil {
		l.abort(p, l.fault(contract.Unauthorized, "ledger %s has not registered ledger %s", l.name, name), nil)
		return
	}
	if l.need(p, holder); holder.Suspected {
		l.abort(p, l.unavailable(name), nil)
	}
}

func (l *Ledger) conclude(p *presence, result *format1pb.Result) {
	for _, name := range result.Holders {
		if name != l.name && !p.Failed {
			l.addHolder(p, name)
		}
	}
	switch {
	case p.Failed:
	case l.overdue(p):
		l.abort(p, l.deadlinePassed(), result.Trace)
	case p.Tree.DryRun:
		l.sendAborts(p)
		l.decide(p, &wire.Outcome{Status: wire.Status_STATUS_REHEARSED, Result: result.Value, Trace: result.Trace})
	default:
		l.sendCommits(p)
		l.decide(p, &wire.Outcome{
			Status: wire.Status_STATUS_COMMITTED, Result: result.Value, Trace: result.Trace, Applied: len(p.Peers) == 0,
		})
	}
}

func (l *Ledger) overdue(p *presence) bool {
	return l.clock.TimeMs > p.Attempt.DeadlineMs || l.clock.Logical >= p.Tree.LeaseEnd
}

func (l *Ledger) deadlinePassed() *wire.Fault {
	return l.fault(contract.Deadline, "the tree was not decided by its deadline")
}

func (l *Ledger) abort(p *presence, fault *wire.Fault, trace []byte) {
	if !contract.Retryable(fault.Code) && l.overdue(p) {
		fault = l.deadlinePassed()
	}
	outcome := &wire.Outcome{Status: wire.Status_STATUS_REJECTED, Fault: fault, Trace: extendTrace(l.traceSoFar(p), trace)}
	if contract.Retryable(fault.Code) {
		outcome.Status = wire.Status_STATUS_REFUSED
	}
	l.sendAborts(p)
	l.decide(p, outcome)
}

func (l *Ledger) decide(p *presence, outcome *wire.Outcome) {
	t, attempt := p.Tree, p.Attempt
	outcome.Signers, outcome.Id, outcome.Intent, outcome.Method = t.Signers, t.Id, attempt.Intent, attempt.Method
	outcome.Attempt, outcome.StartedMs, outcome.ExpiresMs = attempt.Number, t.StartedMs, attempt.ExpiresMs
	outcome.DecidedMs, outcome.Height = l.clock.TimeMs, l.chain.Height
	leaf := l.emitOutcome(outcome)
	if !t.DryRun {
		l.remember(p.key, &format1pb.Memo{Leaf: leaf, Priority: t.Priority, ExpiresMs: attempt.ExpiresMs})
	}
	l.leave(p, outcome.Status == wire.Status_STATUS_COMMITTED)
}

func (l *Ledger) sendAborts(p *presence) {
	for _, name := range p.Peers {
		sendAbort(l.streams[name], p.Tree.Serial)
	}
}

func sendAbort(holder *peer, serial uint64) {
	batch := holder.Open(serialBytes)
	batch.Aborts = append(batch.Aborts, serial)
}

func (l *Ledger) sendCommits(p *presence) {
	if len(p.Peers) == 0 {
		return
	}
	t := p.Tree
	sequences := make([]uint64, len(p.Peers))
	for i, name := range p.Peers {
		holder := l.streams[name]
		batch := holder.Open(serialBytes)
		batch.Commits, sequences[i] = append(batch.Commits, t.Serial), holder.Filling()
	}
	l.awaitHolders(p.key, &format1pb.Committed{
		Serial: t.Serial, Submitter: t.Signers[0], Id: t.Id, Holders: p.Peers, Sequences: sequences, Number: l.chain.Commits,
	})
	l.chain.Commits++
}

func (l *Ledger) awaitHolders(key string, state *format1pb.Committed) {
	c := &committed{Committed: state, key: key}
	l.committed[c.Serial], l.unapplied[key] = c, c
	for i, name := range c.Holders {
		if c.Sequences[i] != 0 {
			c.waiting++
			l.streams[name].owed = append(l.streams[name].owed, owedCommit{c, i})
		}
	}
}

func (l *Ledger) onAcknowledged(holder *peer) {
	done := slices.IndexFunc(holder.owed, func(o owedCommit) bool { return o.Sequences[o.holder] > holder.Acknowledged() })
	if done < 0 {
		done = len(holder.owed)
	}
	for _, c := range holder.owed[:done] {
		c.Sequences[c.holder] = 0
		if c.waiting--; c.waiting == 0 {
			delete(l.committed, c.Serial)
			delete(l.unapplied, c.key)
			l.emit(&wire.Leaf{Statement: &wire.Leaf_Applied{Applied: &wire.Applied{Submitter: c.Submitter, Id: c.Id}}})
		}
	}
	holder.owed = slices.Delete(holder.owed, 0, done)
}

type presence struct {
	*format1pb.Presence
	owner    hold.Owner
	segments []*segment
	arrival  *list.Element
	key      string
}

func (p *presence) isRoot() bool { return p.Attempt != nil }

func (p *presence) segmentAt(path []byte) *segment {
	for _, s := range p.segments {
		if s.path == string(path) {
			return s
		}
	}
	return nil
}

func (l *Ledger) join(state *format1pb.Presence) *presence {
	t := state.Tree
	p := &presence{Presence: state}
	p.owner.Age = tree.Age{Priority: t.Priority, ID: tree.ID{Root: t.Root, Serial: t.Serial}}
	p.owner.Private = t.DryRun
	l.presences[p.owner.ID], p.arrival = p, l.arrivals.PushBack(p)
	for _, name := range p.Peers {
		l.streams[name].Interest++
	}
	switch {
	case p.isRoot():
		l.undecided++
		l.bySubmitter[t.Signers[0]]++
		if !t.DryRun {
			p.key = idKey(t.Signers[0], t.Id)
			l.running[p.key] = p
		}
	case !t.DryRun:
		p.owner.Quota = &l.streams[t.Root].quota
	}
	return p
}

func (l *Ledger) need(p *presence, other *peer) {
	if !slices.Contains(p.Peers, other.Peer()) {
		if p.Peers == nil {
			p.Peers = make([]string, 0, 4)
		}
		p.Peers = append(p.Peers, other.Peer())
		other.Interest++
	}
}

func (l *Ledger) halt(p *presence) {
	p.Failed, p.segments = true, nil
	l.holds.Cancel(&p.owner)
}

func (l *Ledger) leave(p *presence, commit bool) {
	l.halt(p)
	l.holds.Release(&p.owner, commit)
	t := p.Tree
	if commit {
		for _, e := range p.Events {
			event := &wire.Event{Root: t.Root, Signers: t.Signers, Id: t.Id, Contract: e.Contract, Name: e.Name, Data: e.Data}
			l.emit(&wire.Leaf{Statement: &wire.Leaf_Event{Event: event}})
		}
	}
	delete(l.presences, p.owner.ID)
	l.arrivals.Remove(p.arrival)
	p.arrival = nil
	for _, name := range p.Peers {
		l.streams[name].Interest--
	}
	if p.isRoot() {
		l.undecided--
		l.bySubmitter[t.Signers[0]]--
		delete(l.running, p.key)
	}
}

func (l *Ledger) eachPresence(wanted func(*presence) bool, visit func(*presence)) {
	var chosen []*presence
	for e := l.arrivals.Front(); e != nil; e = e.Next() {
		if p := e.Value.(*presence); wanted(p) {
			chosen = append(chosen, p)
		}
	}
	for _, p := range chosen {
		if p.arrival != nil {
			visit(p)
		}
	}
}

func every(*presence) bool { return true }

func (l *Ledger) sweep() {
	if l.clock.TimeMs-l.chain.SweepMs < sweepMs {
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

func (l *Ledger) reviewWait(waiter *hold.Waiter) *wire.Fault {
	waited := l.clock.ActiveMs - waiter.SinceMs
	if waiter.ForFunds {
		if waited > fundsWaitMs {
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

func (l *Ledger) patience(holder *presence) int64 {
	var slowest int64
	for _, name := range holder.Peers {
		slowest = max(slowest, l.streams[name].RoundTripMs)
	}
	return woundAfterMs + 2*slowest
}

func (l *Ledger) wound(p *presence, waiter *hold.Waiter) {
	fault := l.fault(contract.Conflict, "an older tree needs %s", p.owner.InTheWayOf(waiter).Key())
	switch {
	case p.isRoot():
		l.abort(p, fault, nil)
	case !p.Wounded && !p.Failed:
		p.Wounded = true
		l.sendFailure(&format1pb.Failure{Root: p.Tree.Root, Serial: p.Tree.Serial, Fault: fault}, p.Via)
	}
}
