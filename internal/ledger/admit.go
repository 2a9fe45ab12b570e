package ledger

import (
	"cmp"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// admitAll takes a block's calls. It returns how many have started a tree, and the size of the others.
func (l *waves) admitAll(calls []*request.Call) (started, repeatedBytes int) {
	priority := func(int) int64 { return l.nextPriority() }
	if len(calls) > 0 && l.has(rule.IndependentInputs) {
		first := l.nextPriority()
		l.chain.Priority, priority = first+int64(len(calls)-1), func(i int) int64 { return first + int64(i) }
	}
	started = len(calls)
	warm := func(i int) { warmAttempts(calls[i:]) }
	l.takeAll(inputs{kind: &l.strides.attempts, count: len(calls), warm: warm, take: func(on *strand, i int) {
		if !on.admit(calls[i], func() int64 { return priority(i) }) {
			on.inTurn()
			started, repeatedBytes = started-1, repeatedBytes+len(calls[i].Raw)
		}
		on.settle()
	}})
	return started, repeatedBytes
}

// admit takes one signed attempt. It starts a tree only if the id is new, or if its latest attempt was an earlier one
// and was refused. Anything else repeats what is known.
func (l *strand) admit(call *request.Call, priority func() int64) (started bool) {
	if call.DryRun {
		l.inTurn()
	}
	stranger, genuine := l.checkSigners(call)
	if !genuine || call.DryRun && l.rehearsing(call) {
		return false
	}
	if l.isWithdrawn(call) {
		l.inTurn()
		l.emitOutcome(l.standing(call).outcome)
		return false
	}
	if l.namesOtherCut(call) && !l.hasStanding(call) {
		l.emitOutcome(cmp.Or(l.veilFor(call, nil), l.refuseOtherCut(call)))
		return false
	}
	memo := &ledgerpb.Memo{Priority: priority(), ExpiresMs: call.ExpiresMs}
	if !call.DryRun && !l.recall(call, memo) {
		return false
	}
	p := l.startTree(call, memo.Priority, memo.ExpiresMs)
	rerun := call.DryRun && l.has(rule.DryRunsNoted) && l.noteDryRun(call)
	p.Attempt.Rerun, p.Attempt.OneByOne = rerun, memo.OneByOne
	// A dry run leaves no memo. One with no sealing key may be a draft's, which was signed for only one attempt.
	p.Attempt.InTurn = memo.InTurn || call.DryRun && l.has(rule.BranchesTakeTurns) && (call.Attempt > 1 || len(call.SealingKey) == 0)
	fault := l.turnAway(call, stranger)
	if fault == nil && rerun {
		fault = l.rationRerun(call.Signers[0])
	}
	l.beginRoot(p, call, fault)
	return !rerun
}

// beginRoot runs the call of a tree that has just been started, unless there is a fault for which it must abort.
func (l *strand) beginRoot(p *presence, call *request.Call, fault *wire.Fault) {
	p.keepCall(call)
	l.startMethod(p, call.Method, call.Args, fault)
}

// startMethod starts the first segment of a tree, or aborts the tree if that fails or there is a fault already.
func (l *trees) startMethod(p *presence, method string, args []byte, fault *wire.Fault) {
	if fault == nil {
		first := l.records.calls.New()
		l.records.calls.Retire(first)
		first.Tree, first.Method, first.Args, first.ReplyTo, first.Token = p.Tree, method, args, l.name, p.Attempt.Token
		first.Format, first.InTurn, first.OneByOne = l.format(), p.Attempt.InTurn, p.Attempt.OneByOne
		limitFormat(&first.Call, l.format())
		fault = l.startSegment(p, &first.Call, l.name)
	}
	if fault != nil {
		fault.Method = method
		l.abort(p, fault, nil)
	} else {
		p.Attempt.ContractVersion = p.segments[0].ContractVersion
	}
}

// nextPriority makes each call younger than the last, though many start within one tick of the clock. Otherwise a call
// could wound the one that started just before it and rightly has the lock.
func (l *state) nextPriority() int64 {
	l.chain.Priority = max(l.chain.Priority+1, l.clock.TimeMs*1000)
	return l.chain.Priority
}

// checkSigners returns a co-signer who is no member, if there is one. A call is not genuine if anyone could have put a
// wrong key on it in transit. Such a call must get no outcome, which would stand for the real one. Any key is wrong for one
// who is no member, though the formats before 4 let that through.
func (l *roster) checkSigners(call *request.Call) (stranger string, genuine bool) {
	for i, name := range call.Signers {
		switch {
		case l.consents(name, call.Call, call.Claims[i].Signature):
		case i > 0 && l.members[name] == nil && !l.has(rule.CosignersAreMembers):
			stranger = name
		default:
			return "", false
		}
	}
	return stranger, true
}

func (l *state) emitOutcome(outcome *wire.Outcome) []byte {
	leaf, statement := newLeaf[wire.Leaf_Outcome]()
	leaf.Statement, statement.Outcome = statement, outcome
	return l.emit(leaf)
}

func (l *strand) startTree(call *request.Call, priority, expiresMs int64) *presence {
	p, deadline := l.newPresence(l.name), l.clock.TimeMs+int64(cmp.Or(call.DeadlineMs, limits.DefaultDeadlineMs))
	t := p.Tree
	t.Root, t.Priority, t.DryRun = l.name, priority, call.DryRun
	t.StartedMs, t.LeaseEnd, t.Keys = l.clock.TimeMs, deadline+limits.LeaseGraceMs, p.room.keys[:0]
	t.Serial = l.newSerial(call.Signers[0], call.Id)
	for i, signer := range call.Signers {
		l.noteSigner(t, signer, call.Claims[i].Signature)
	}
	l.ownRequest(p, call)
	a := p.Attempt
	a.Number, a.DeadlineMs, a.ExpiresMs = call.Attempt, deadline, expiresMs
	a.Token = appendRandom(a.Token, &l.random, limits.TokenBytes)
	if call.DryRun && l.has(rule.DryRunsNoted) {
		a.Nonce = call.Nonce
	}
	l.join(p)
	return p
}

func (l *presences) newSerial(submitter, id string) uint64 {
	for {
		serial := l.tagged(l.random.Uint64(), submitter, id)
		if l.rooted.bySerial.Get(serial) == nil {
			return serial
		}
		l.inTurn()
	}
}

// turnAway returns the reason why a tree that has just been started may not run, if there is one.
func (l *strand) turnAway(call *request.Call, stranger string) *wire.Fault {
	if fault := l.awaitedFor(call.Signers[0], call.Id, false); fault != nil && !call.DryRun {
		return fault
	}
	switch withdrawal := l.withdrawal(call); {
	case withdrawal != nil:
		return withdrawal.Fault
	case stranger != "":
		return l.fault(contract.Unauthorized, reason.NotAMember, stranger)
	case call.ExpiresMs < l.clock.TimeMs:
		return l.fault(contract.Expired, reason.CallExpired, l.clock.TimeMs-call.ExpiresMs)
	case call.ExpiresMs > l.clock.TimeMs+limits.LifetimeMs:
		// The ledger's time may be stale after a long idle spell, so this cannot be final.
		return l.fault(contract.Deadline, reason.ExpiresTooLate, limits.LifetimeMs/3600_000)
	case l.outlivesDraft(call):
		return l.fault(contract.Unauthorized, reason.DraftEnded)
	case l.lacksPlace(call.Signers[0], 0):
		return l.overloaded(reason.TooManyTrees, l.undecided()-1)
	}
	fault := l.checkTerms(call)
	// A mark is still rejected, since it is meant to use up its id.
	if fault != nil && l.has(rule.OtherVersionsRefused) && call.ContractVersion != request.MarkVersion {
		fault.Code = contract.Conflict
	}
	return fault
}

// lacksPlace reports whether there are too many trees, with some of a submitter's that have not been counted yet. Once half of
// the places are taken, no submitter gets more than an eighth of them.
func (l *shared) lacksPlace(submitter string, uncounted int) bool {
	places, all := int(l.charter.Limits.Trees), l.undecided()+uncounted
	return all > places || all > places/2 && l.bySubmitter[submitter]+uncounted > places/8
}
