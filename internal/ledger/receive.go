package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// receive acts on one certified batch, whose every field is within its limits. Its sender may be lying about all the rest.
func (l *Ledger) receive(from *peer, parcel stream.Certified, batch *stream.Inbound) {
	// An expelled ledger's stamp matters only if something here is about to depend on it. It could delay others' batches.
	inDoubt := func(serial uint64) bool { return from.trees.bySerial.Get(serial) != nil }
	declined := l.declines(from, batch)
	if !declined && (!from.Expelled || !l.has(rule.ExpelledStampsIgnored) || slices.ContainsFunc(batch.Commits, inDoubt)) {
		l.clock.Horizon = max(l.clock.Horizon, batch.Stamp)
	}
	acknowledged := from.Acknowledge(batch.Acknowledged, l.clock.ActiveMs)
	if l.has(rule.LagsMeasured) {
		from.NoteTime(parcel, l.clock.TimeMs) // Before this batch's votes decide anything.
	}
	l.noteUnread(from, batch.Unread)
	l.noteStrays(from, batch)
	l.takeCommits(from, batch)
	for _, step := range batch.Levelling {
		l.levellingWith(from).hear(step)
	}
	from.fates.forget(batch.Finished)
	for _, serial := range batch.Notices {
		l.onNotice(from, serial)
	}
	if declined {
		l.declineWork(from, batch)
	} else {
		l.takeWork(from, parcel, batch)
	}
	for _, serial := range batch.Aborts {
		l.onAbort(from, serial)
	}
	from.saidWithheld = from.saidWithheld || batch.Withheld
	if acknowledged && from.Restart == nil {
		l.onAcknowledged(from, batch.Dropped)
	}
	l.settle()
}

func (l *Ledger) takeWork(from *peer, parcel stream.Certified, batch *stream.Inbound) {
	l.takeAll(inputs{kind: &l.strides.calls, count: batch.CallCount(), warm: batch.WarmCalls, take: func(on *strand, i int) {
		if call := on.readCall(from, batch, i); call != nil {
			on.onCall(from, call, nil)
			on.settle()
		}
	}})
	for _, loan := range batch.Loans {
		l.onLoan(from, loan)
	}
	l.takeAll(inputs{
		kind: &l.strides.results, count: len(batch.Results), warm: batch.WarmResults,
		treeOf: func(i int) (*forest, uint64) { return l.forestOf(batch.Results[i].Root), batch.Results[i].Serial },
		take:   func(on *strand, i int) { on.receiveResult(from, batch.Results[i]) },
	})
	l.takeAll(inputs{
		kind: &l.strides.votes, count: len(batch.Votes), warm: batch.WarmVotes,
		treeOf: func(i int) (*forest, uint64) { return l.rooted, batch.Votes[i].Serial },
		take: func(on *strand, i int) {
			on.noteLagOfVoter(from, batch.Votes[i], parcel.Header())
			on.onVote(from, batch.Votes[i])
		},
	})
	for _, failure := range batch.Failures {
		l.onFailure(from, failure)
	}
}

// onCall starts a segment, or refuses the call. A refusal leaves nothing behind, and goes back to the sender, which passes
// it on. A faulty ledger therefore cannot use this one to flood a third. The fault, if any, is one that is known already.
func (l *strand) onCall(from *peer, call *ledgerpb.Call, fault *wire.Fault) {
	limitFormat(call, l.format())
	t := call.Tree
	if root := l.streams[t.Root]; root != nil {
		root.fates.applied.Warm(t.Serial)
	}
	p := l.presenceOf(t.Root, t.Serial)
	if p == nil && t.Root == l.name || p != nil && p.Failed {
		return
	}
	if fault == nil {
		fault = l.checkCall(from, p, t)
	}
	if fault == nil {
		fault = l.takeCall(from, p, call)
	}
	if fault != nil {
		fault.Method, fault.Path = call.Method, call.Path
		if from.Peer() == t.Root {
			l.blameIfSilent(from, fault)
		}
		l.sendFailure(from, &ledgerpb.Failure{Root: t.Root, Serial: t.Serial, Fault: fault, Trace: call.Trail})
	}
}

// checkCall returns why a call may not run for its tree, which is present here or nil.
func (l *strand) checkCall(from *peer, p *presence, t *ledgerpb.Tree) *wire.Fault {
	root := l.streams[t.Root]
	switch {
	case from.Expelled || from.Unnamed:
		return l.unavailable(from)
	case l.closed():
		return l.retryLater(reason.Closed)
	case l.isUnfit(from):
		return l.mustSwitch(from)
	case root != nil && l.isUnfit(root):
		return l.mustSwitch(root)
	case p != nil && !sameTree(p.Tree, t):
		return l.fault(contract.Failed, reason.FalseCall, from.Peer())
	case t.Root == l.name:
		return nil
	case root == nil:
		return l.fault(contract.Unauthorized, reason.Unregistered, l.name, t.Root)
	case l.outOfReach(root):
		return l.rootUnavailable(root)
	case l.clock.Horizon >= t.LeaseEnd || p != nil && p.LeaseOver:
		return l.fault(contract.Deadline, reason.CallTooLate)
	case p == nil && root.fates.of(t.Serial) != wire.Fate_FATE_UNSPECIFIED: // A new presence would hide how the tree has ended.
		return l.fault(contract.Deadline, reason.CallTooLate)
	case p == nil && root.fates.repeatsSettled(t):
		return l.fault(contract.Conflict, reason.SettledBefore, l.name)
	case p == nil && l.mayHaveDisowned(root, t):
		return l.fault(contract.Deadline, reason.CallTooLate)
	case t.StartedMs > l.clock.TimeMs+limits.ClockLeadMs:
		return l.fault(contract.Deadline, reason.ClocksDiffer, t.Root, l.name)
	case t.Firing != nil: // Its signer is a contract of the root's.
		return nil
	}
	for i, signer := range t.Signers {
		if !l.acceptsSigner(t, i) {
			return l.fault(contract.Unauthorized, reason.OtherKey, signer, l.name)
		}
	}
	return l.checkActors(t)
}

func sameTree(a, b *ledgerpb.Tree) bool {
	return a.Id == b.Id && a.Priority == b.Priority && a.StartedMs == b.StartedMs && a.LeaseEnd == b.LeaseEnd &&
		a.DryRun == b.DryRun && slices.Equal(a.Signers, b.Signers) && bytes.Equal(a.Keys, b.Keys) &&
		bytes.Equal(a.SealingKey, b.SealingKey) && slices.EqualFunc(a.Actors, b.Actors, sameActor) &&
		slices.Equal(a.Firing.GetParties(), b.Firing.GetParties())
}

func (l *strand) takeCall(from *peer, p *presence, call *ledgerpb.Call) *wire.Fault {
	t := call.Tree
	if p == nil {
		p = l.newPresence(from.Peer())
		p.ElapsedMs = uint32(min(int64(call.ElapsedMs), allowedMs(t)))
		p.AskAtMs = p.JoinedMs - int64(p.ElapsedMs) + t.LeaseEnd - t.StartedMs + limits.AskEveryMs
		p.ParkAtMs = p.JoinedMs + limits.CheckpointEveryMs
		p.Recorded = l.has(rule.FatesRecorded)
		l.ownTree(p, t)
		if l.has(rule.CommitsDenied) {
			p.RootCuts = l.streams[t.Root].Cuts
		}
		l.join(p)
		p.need(p.forest.root)
	}
	l.noteGuess(p, call.Guessed)
	if l.refuseGuess(p) {
		return nil
	}
	l.noteUnasked(p, call.Unasked)
	if fault := l.takeSegment(p, call, from.Peer()); fault != nil {
		if p.SegmentsRun == 0 {
			l.leave(p, 0)
		}
		return fault
	}
	p.Tally ^= call.Share
	l.touch(p)
	if from.Peer() == t.Root {
		p.Known = true
	} else {
		p.Via = from.Peer()
	}
	// A refusal would go by way of the caller, and a ledger of format 5 takes this cause for a lie unless it is the root and has
	// it at first hand. So the segment fails, before it has run.
	if fault := cmp.Or(l.checkStopped(call), l.checkApplied(t)); fault != nil {
		fault.Method, fault.Path = call.Method, call.Path
		l.failTree(p, fault, call.Trail)
	}
	return nil
}

func (l *strand) receiveResult(from *peer, result *ledgerpb.Result) {
	if !from.Expelled {
		l.onResult(from.Peer(), result)
		l.settle()
	} else if p := l.presenceOf(result.Root, result.Serial); p != nil && !p.Failed && l.has(rule.ForwardedCallsFail) {
		l.failTree(p, l.unavailable(from), nil) // A third ledger has forwarded the call, and no other answer will come.
	}
}

func (l *strand) onResult(from string, result *ledgerpb.Result) {
	p := l.presenceOf(result.Root, result.Serial)
	if p == nil || p.Failed {
		return
	}
	l.noteGuess(p, result.Guessed)
	if l.refuseGuess(p) {
		return
	}
	l.noteUnasked(p, result.Unasked)
	switch {
	case result.GiveUp || result.Check || result.Turn:
		l.onCallersWord(from, p, result)
	case len(result.Path) > 0:
		l.takeResult(from, p, result)
	case p.isRoot() && !p.Attempt.Returned && answers(from, result, p.Attempt.Method, p.Attempt.Token):
		l.takeOwnResult(p, result)
	}
}

// onFailure fails a tree in which this ledger takes part. Only those that take part know a tree's serial.
func (l *strand) onFailure(from *peer, failure *ledgerpb.Failure) {
	if p := l.presenceOf(failure.Root, failure.Serial); p != nil && !p.Failed {
		if l.has(rule.FaultsDoubted) {
			failure.Fault = l.allowForKeyChange(p, l.believe(from.Peer(), failure.Fault, p.isRoot()))
		}
		l.blameIfSilent(l.streams[failure.Root], failure.Fault)
		l.noteUnasked(p, failure.Unasked)
		l.failTree(p, failure.Fault, failure.Trace)
	}
}
