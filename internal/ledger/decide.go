package ledger

import (
	"cmp"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// committed is a tree rooted here whose commit some holder has not acknowledged.
type committed struct {
	*ledgerpb.Committed
	key string
	// waiting counts those holders.
	waiting int

	room struct {
		state     ledgerpb.Committed
		holders   [usual]string
		sequences [usual]uint64
	}
}

type owedCommit struct {
	*committed
	holder   int
	sequence uint64
}

// takeOwnResult takes the result of the call that began a tree.
func (l *trees) takeOwnResult(p *presence, result *ledgerpb.Result) {
	value, fault := l.resultValue(result)
	if fault == nil && p.Tally != 0 && !l.keep(p, len(value)) {
		fault = l.overloaded(reason.HoldsCapped, l.name)
	}
	if fault != nil {
		fault.Method = p.Attempt.Method
		l.failTree(p, fault, nil)
		return
	}
	p.Attempt.Returned, p.Attempt.Value = true, value
	l.conclude(p)
}

// conclude decides a tree once its method has returned and every participant has voted.
func (l *trees) conclude(p *presence) {
	if !p.Attempt.Returned || p.Tally != 0 || p.unfinished() {
		return
	}
	absent, behind := slices.IndexFunc(p.peers, (*peer).absent), slices.IndexFunc(p.peers, l.behind)
	unnamed := slices.IndexFunc(p.peers, func(other *peer) bool {
		return p.Tree.Provable && !other.founder && !slices.Contains(p.Tree.Latecomers, other.Peer()) ||
			slices.Contains(p.Tree.Expelled, other.Peer())
	})
	switch doubt := cmp.Or(l.whyUndecidable(p, true), l.whyTooEarly(p)); {
	case doubt != nil:
		l.abort(p, doubt, nil)
	case absent >= 0:
		l.abort(p, l.unavailable(p.peers[absent]), nil)
	case unnamed >= 0: // A settlement, or a holder after a cut, would not know to ask that ledger.
		l.abort(p, l.fault(contract.Conflict, reason.RegisteredSince, l.name, p.peers[unnamed].Peer()), nil)
	case l.overdue(p):
		l.abort(p, l.deadlinePassed(), nil)
	case behind >= 0:
		l.abort(p, l.leftBehind(p.peers[behind]), nil)
	case len(p.Tree.Actors) > 0 && l.checkActors(p.Tree) != nil:
		l.abort(p, l.checkActors(p.Tree), nil)
	case l.postpone(p):
	case p.Tree.DryRun:
		l.sendAborts(p, wire.Status_STATUS_REHEARSED)
		l.decide(p, &wire.Outcome{Status: wire.Status_STATUS_REHEARSED, Result: p.Attempt.Value, Trace: l.rehearsalTrace(p)})
	default:
		outcome := &wire.Outcome{
			Status: wire.Status_STATUS_COMMITTED, Result: p.Attempt.Value, Trace: p.committedTrace(), Applied: len(p.peers) == 0,
		}
		l.sendCommits(p, outcome)
		l.decide(p, outcome)
	}
}

// overdue reports whether it is too late to commit a tree or to reject it for good. Once the horizon has reached its lease,
// what it read on other ledgers may have changed.
func (l *trees) overdue(p *presence) bool {
	return l.clock.TimeMs > p.Attempt.DeadlineMs || len(p.peers) > 0 && l.clock.Horizon >= p.Tree.LeaseEnd
}

func (l *trees) deadlinePassed() *wire.Fault {
	return l.fault(contract.Deadline, reason.DeadlinePassed)
}

// abort ends a tree rooted here. The root forgets it at once: streams lose nothing, and a participant that it did not
// know of will send a notice or a vote.
func (l *trees) abort(p *presence, fault *wire.Fault, trace []byte) {
	l.inTurn()
	if l.endAsPaid(p, fault) {
		return
	}
	if !contract.Retryable(fault.Code) && l.overdue(p) {
		fault = l.deadlinePassed()
	}
	if behind := slices.IndexFunc(p.peers, l.behind); behind >= 0 && !contract.Retryable(fault.Code) {
		fault = l.leftBehind(p.peers[behind])
	}
	if !contract.Retryable(fault.Code) {
		fault = cmp.Or(l.whyUndecidable(p, false), l.whyNotMissing(p, fault), fault)
	}
	outcome := &wire.Outcome{Status: wire.Status_STATUS_REJECTED, Fault: ownFault(fault), Trace: extendTrace(l.traceSoFar(p), trace)}
	outcome.Trace = p.abortedTrace(outcome.Trace)
	if contract.Retryable(fault.Code) {
		outcome.Status = wire.Status_STATUS_REFUSED
	}
	if p.Attempt.Firing != nil {
		l.failFiring(p, outcome.Fault)
	}
	l.sendAborts(p, outcome.Status)
	l.decide(p, outcome)
}

// decide applies a decision here, states it, and remembers it. A dry run leaves no memo.
func (l *trees) decide(p *presence, outcome *wire.Outcome) {
	t, attempt := p.Tree, p.Attempt
	outcome.Signers, outcome.Id, outcome.Intent, outcome.Method = t.Signers, t.Id, attempt.Intent, attempt.Method
	outcome.Attempt, outcome.StartedMs, outcome.ExpiresMs = attempt.Number, t.StartedMs, attempt.ExpiresMs
	outcome.DecidedMs, outcome.Height, outcome.ContractVersion = l.clock.TimeMs, l.chain.Height, attempt.ContractVersion
	outcome.Nonce, outcome.Repeated, outcome.DryRun = attempt.Nonce, attempt.Rerun, t.DryRun && l.has(rule.DryRunsNoted)
	outcome.Trace, outcome.Firing = wire.WithActors(outcome.Trace, t.Actors), attempt.Firing
	leaf := l.emitDecision(outcome)
	if !t.DryRun {
		memo := &ledgerpb.Memo{Leaf: leaf, ExpiresMs: attempt.ExpiresMs}
		l.handOn(p, outcome.Fault, memo)
		l.remember(p.key, memo)
	}
	var counted uint32
	if outcome.Status == wire.Status_STATUS_COMMITTED {
		counted = 1
	}
	l.leave(p, counted)
}

// handOn notes what a retry takes from a tree that has ended with some fault.
func (l *trees) handOn(p *presence, fault *wire.Fault, memo *ledgerpb.Memo) {
	priority := p.Tree.Priority
	// It has waited for a tree that may be younger, and may need its locks. Retries that stayed ahead could starve that tree.
	depends := l.has(rule.DependentsRetryLast) && l.dependsOnOthers(fault)
	// A call that can never meet its deadline would otherwise take the same locks ahead of everybody for as long as it was retried.
	// Its root cannot tell whether it has had another ledger's locks or only waited for them, so there it is given two attempts.
	hadItsTurn := l.has(rule.LateHoldersAge) && fault.GetCode() == contract.Deadline &&
		(len(p.owner.Holds()) > 0 || len(p.peers) > 0 && p.Attempt.Number > 1)
	if depends || hadItsTurn {
		priority = l.nextPriority()
	}
	// Its submitter may have any number of such calls, each of which would take a whole deadline.
	if hadItsTurn && p.Attempt.Number > 1 && p.Attempt.Firing == nil {
		l.enrolParty(strings.Clone(p.Tree.Signers[0])).OldestPriority = priority
	}
	inTurn := p.Attempt.InTurn || l.has(rule.BranchesTakeTurns) && fault.GetCause() == string(reason.BranchesCompete)
	memo.Priority, memo.InTurn, memo.OneByOne = priority, inTurn, p.Attempt.OneByOne
}

func (l *trees) sendAborts(p *presence, status wire.Status) {
	if !p.KeptByCut {
		l.noteAborted(p)
	}
	for _, other := range p.peers {
		l.stampAbort(other, p.Tree.Serial, status)
		l.sendAbort(other, p.Tree.Serial)
	}
}

func (l *trees) sendCommits(p *presence, outcome *wire.Outcome) {
	if len(p.peers) == 0 {
		return
	}
	t := p.Tree
	c := l.records.commits.New()
	c.Committed, c.key = &c.room.state, p.key
	c.Serial, c.Submitter, c.Id = t.Serial, t.Signers[0], t.Id
	c.Holders, c.Sequences = appendNames(c.room.holders[:0], p.peers), c.room.sequences[:0]
	c.Proof = l.commitProof(p)
	p.Attempt.Nonce = c.Proof // Only a dry run has one, and the outcome has no other room for the proof.
	l.announceCommit(p, c, outcome)
}

// announceCommit puts a commit into its holders' streams, and waits for them.
func (l *trees) announceCommit(p *presence, c *committed, outcome *wire.Outcome) {
	if l.trial != nil {
		l.trial.commit = c
		l.trial.later(func(l *strand) { l.announceCommit(p, c, outcome) })
		return
	}
	t := p.Tree
	c.Number = l.chain.Commits
	for i, holder := range p.peers {
		l.mayDepend(holder)
		batch := holder.Open(serialBytes + len(c.Proof))
		if l.has(rule.ProvableCommits) {
			batch.Proofs = append(batch.Proofs, c.Proof)
		}
		batch.Commits, batch.Counted = append(batch.Commits, t.Serial), append(batch.Counted, p.counted(i))
		c.Sequences, holder.lastCommits = append(c.Sequences, holder.Filling()), holder.Filling()
		holder.sentLog.turnTo(holder.Filling())
		holder.sentLog.add(p.counted(i), t, c.Proof)
	}
	l.awaitHolders(c)
	l.rooted.sent = append(l.rooted.sent, sentCommit{outcome, c.Holders})
	l.chain.Commits++
}

func (l *trees) awaitHolders(c *committed) {
	l.unapplied.Set(c.key, c)
	for i, name := range c.Holders {
		if c.Sequences[i] != 0 {
			holder := l.streams[name]
			c.waiting++
			holder.owed = append(holder.owed, owedCommit{c, i, c.Sequences[i]})
		}
	}
}

// onAcknowledged reports the commits that every holder has now applied. A holder applies a commit in the block that
// consumes it, so the stream's acknowledgement is the only one needed.
func (l *trees) onAcknowledged(holder *peer, dropped []uint64) {
	dropped = slices.Sorted(slices.Values(dropped))
	done := slices.IndexFunc(holder.owed, func(o owedCommit) bool { return o.sequence > holder.Acknowledged() })
	if done < 0 {
		done = len(holder.owed)
	}
	for i, c := range holder.owed[:done] {
		l.warmOwed(holder.owed[i:done])
		c.Sequences[c.holder] = 0
		if _, found := slices.BinarySearch(dropped, c.Serial); found && l.has(rule.DroppedCommits) {
			c.DroppedBy = append(c.DroppedBy, holder.Peer())
			l.announceSplit(c.Committed, holder, nil)
		}
		c.waiting--
		if c.waiting == 0 {
			l.finishCommit(c.committed)
		}
	}
	if 2*done >= len(holder.owed) {
		holder.owed = slices.Delete(holder.owed, 0, done)
	} else { // Moving the rest at each of many small acknowledgements would cost their square.
		clear(holder.owed[:done])
		holder.owed = holder.owed[done:]
	}
}
