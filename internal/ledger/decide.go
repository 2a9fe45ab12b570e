package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/wire"
)

// committed is a tree rooted here whose commit some holder has not acknowledged.
type committed struct {
	*ledgerpb.Committed
	key string
	// waiting counts those holders.
	waiting int
}

type owedCommit struct {
	*committed
	holder int
}

// addHolder makes sure that a ledger gets the tree's decision. If it may not, the tree aborts.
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

// conclude decides a tree whose every method has returned.
func (l *Ledger) conclude(p *presence, result *ledgerpb.Result) {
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

// overdue reports whether it is too late to commit a tree or to reject it for good: past its lease, what it read may
// have changed.
func (l *Ledger) overdue(p *presence) bool {
	return l.clock.TimeMs > p.Attempt.DeadlineMs || l.clock.Logical >= p.Tree.LeaseEnd
}

func (l *Ledger) deadlinePassed() *wire.Fault {
	return l.fault(contract.Deadline, "the tree was not decided by its deadline")
}

// abort ends a tree rooted here. The root forgets it at once: streams lose nothing, and a holder that it did not know
// of will send a notice.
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

// decide applies a decision here, states it, and remembers it. A dry run leaves no memory.
func (l *Ledger) decide(p *presence, outcome *wire.Outcome) {
	t, attempt := p.Tree, p.Attempt
	outcome.Signers, outcome.Id, outcome.Intent, outcome.Method = t.Signers, t.Id, attempt.Intent, attempt.Method
	outcome.Attempt, outcome.StartedMs, outcome.ExpiresMs = attempt.Number, t.StartedMs, attempt.ExpiresMs
	outcome.DecidedMs, outcome.Height = l.clock.TimeMs, l.chain.Height
	leaf := l.emitOutcome(outcome)
	if !t.DryRun {
		l.remember(p.key, &ledgerpb.Memo{Leaf: leaf, Priority: t.Priority, ExpiresMs: attempt.ExpiresMs})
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
	l.awaitHolders(p.key, &ledgerpb.Committed{
		Serial: t.Serial, Submitter: t.Signers[0], Id: t.Id, Holders: p.Peers, Sequences: sequences, Number: l.chain.Commits,
	})
	l.chain.Commits++
}

func (l *Ledger) awaitHolders(key string, state *ledgerpb.Committed) {
	c := &committed{Committed: state, key: key}
	l.committed[c.Serial], l.unapplied[key] = c, c
	for i, name := range c.Holders {
		if c.Sequences[i] != 0 {
			c.waiting++
			l.streams[name].owed = append(l.streams[name].owed, owedCommit{c, i})
		}
	}
}

// onAcknowledged reports the commits that every holder has now applied. A holder applies a commit in the block that
// consumes it, so the stream's acknowledgement is the only one needed.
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
