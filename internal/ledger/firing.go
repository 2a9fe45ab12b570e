package ledger

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// The ledger is its timers' client. It submits each under a name of the contract's own, so the contract has a lane, quotas and
// ids as a member has, on every ledger. Those already share a ledger fairly. The limits here keep timers from filling it as
// well.
//
// A timer keeps its id until it ends. A cut may lose a firing and bring the timer back, but the ledger learns from its peers
// which ids have committed before it opens.

// firings starts the trees of timers that are due.
type firings struct{ *strand }

const (
	firingUs  = 1_000_000 / limits.FiringsPerSecond
	chainedMs = 1000 / limits.ChainedPerSecond
)

// fireDue shares among the contracts what the ledger's rate allows this block, which is at most a tick's worth.
func (l firings) fireDue() {
	all, a := l.clock.Agenda, agenda{l.state}
	if all == nil || l.closed() {
		return
	}
	var ready []*ledgerpb.TimerQueue
	for _, q := range all.Queues {
		if q.NextMs <= a.nowMs() && l.roomFor(q) > 0 {
			ready = append(ready, q)
		}
	}
	all.UsedUs = max(all.UsedUs, (l.clock.ActiveMs-limits.TickMs)*1000)
	for i, q := range ready {
		left, others := int(l.clock.ActiveMs*1000-all.UsedUs)/firingUs, len(ready)-1-i
		if left == 0 {
			return
		}
		for _, name := range a.takeDue(q, max(min((left+others)/(others+1), l.roomFor(q)), 0)) {
			all.UsedUs += firingUs
			l.random.turnToNext()
			l.fire(q, a.find(q.Contract, name))
			l.settle()
		}
		all.Queues = append(slices.DeleteFunc(all.Queues, func(other *ledgerpb.TimerQueue) bool { return other == q }), q)
	}
}

// roomFor returns how many firings a contract may start. Timers take no place for a tree once half are taken, unless the contract
// has few.
func (l firings) roomFor(q *ledgerpb.TimerQueue) int {
	signer := request.ContractSigner(l.name, q.Contract)
	ln := l.meter.byName[hold.Payer{Ledger: l.name, Member: signer}]
	if ln != nil && len(ln.jobs) > 0 || q.PausedMs > l.clock.ActiveMs {
		return 0
	}
	places, own := int(l.charter.Limits.Trees), l.bySubmitter[signer]
	free := min(places-l.undecided(), max(places/2-l.undecided(), places/8+1-own))
	return min(free, limits.Firings-own, limits.ChainedAtOnce-int(q.OwedMs/chainedMs))
}

// fire starts a timer's tree, unless an earlier firing of this block has ended or replaced the timer, or its id must not run.
func (l firings) fire(q *ledgerpb.TimerQueue, t *timer) {
	a := agenda{l.state}
	if t == nil || t.place() > a.nowMs() {
		return
	}
	l.meter.spent += timerSteps
	signer := request.ContractSigner(l.name, t.contract)
	id, _ := t.next()
	last := l.lookUp(signer, id)
	switch {
	case last != nil && last.running != nil:
	case isFinal(last) || l.firedInLostBlocks(t.contract, t.SetTimer),
		l.usedByPredecessor(signer, id) || l.usedByPredecessor(signer, t.Id+onRejectSuffix):
		l.endAsSplit(t, signer)
	case a.mayHaveFired(t):
		l.hold(t, l.fault(contract.Unavailable, reason.TimerInDoubt, l.name))
	case a.isHeld(t.contract, t.name, t.SetTimer), a.awaitsRelease(t):
	case l.activeVersion(t.contract) == nil: // A first state had the timer.
		l.hold(t, l.fault(contract.Unavailable, reason.NoContract, l.name, t.contract))
	case t.DueMs > a.nowMs(): // It was refused, and then the time was set back.
		a.putOff(t, t.DueMs-a.nowMs(), t.progress)
	default:
		if t.Chained && t.progress.GetRefusal().GetCode() != contract.Unavailable { // An outage is not the contract's doing.
			q.OwedMs += chainedMs
		}
		l.start(t, signer, last)
	}
}

func isFinal(used *usedID) bool {
	return used != nil && used.running == nil && used.outcome.Status != wire.Status_STATUS_REFUSED
}

// firedInLostBlocks reports whether a timer is there only because a cut has lost the commit of its firing.
func (l *ids) firedInLostBlocks(contract string, set *ledgerpb.SetTimer) bool {
	committed := func(id string) bool {
		used := l.lookUp(request.ContractSigner(l.name, contract), id)
		return used != nil && used.outcome.Status == wire.Status_STATUS_COMMITTED
	}
	return l.followsLoss() && (committed(set.Id) || committed(set.Id+onRejectSuffix))
}

// hold puts off a timer without an attempt.
func (l firings) hold(t *timer, why *wire.Fault) {
	progress := &ledgerpb.TimerProgress{Attempts: t.progress.GetAttempts(), Rejection: t.progress.GetRejection(), Refusal: why}
	agenda{l.state}.putOff(t, limits.LastTimerRetryMs, progress)
}

// endAsSplit removes a timer whose firing has committed on other ledgers and been lost here. It tells the parties,
// unless a peer's record has named them.
func (l firings) endAsSplit(t *timer, signer string) {
	key := timerKey(t.contract, t.name)
	if l.holds.IsHeld(hold.Target{Key: key}) {
		l.hold(t, nil)
		return
	}
	told := func(id string) bool {
		used := l.lookUp(signer, id)
		return used != nil && used.outcome.Firing != nil && slices.Contains(used.outcome.DroppedBy, l.name)
	}
	if !told(t.Id) && !told(t.Id+onRejectSuffix) {
		event := timerEvent(request.SplitEvent, t.contract, t.name, t.SetTimer)
		event.Parties = t.Parties
		l.emitEvent(&ledgerpb.Tree{Root: l.name, Id: t.Id, Signers: []string{signer}}, event)
	}
	l.holds.Erase(key)
}

// slowDeadlines is how often a firing's deadline doubles, if that is what it keeps missing.
const slowDeadlines = 4

func (l firings) start(t *timer, signer string, last *usedID) {
	id, method := t.next()
	call := &request.Call{
		Call:    &wire.Call{Id: id, Signers: []string{signer}, Method: l.name + "/" + t.contract + "." + method, Args: t.Args},
		Attempt: t.progress.GetAttempts() + 1, Claims: []identity.Claim{{Signature: new(wire.Signature)}},
	}
	call.Intent = request.Intent(call.Call)
	if t.progress.GetRefusal().GetCode() == contract.Deadline {
		call.DeadlineMs = limits.DefaultDeadlineMs << min(t.progress.Attempts, slowDeadlines)
	}
	memo := &ledgerpb.Memo{Priority: l.nextPriority()}
	if last != nil && last.memo != nil {
		l.succeed(idKey(signer, id), last.outcome, last.memo.Memo, memo)
	}
	p, rejection := l.startTree(call, memo.Priority, l.clock.TimeMs), t.progress.GetRejection()
	p.Tree.Keys, p.Tree.Firing = make([]byte, limits.FingerprintBytes), &wire.Firing{Parties: t.Parties}
	p.Attempt.InTurn, p.Attempt.Firing = memo.InTurn, &wire.Firing{
		Name: t.name, DueMs: t.DueMs, Parties: t.Parties, Rejection: rejection.GetCode(), RejectedBy: rejection.GetLedger(),
	}
	p.Attempt.OneByOne, call.ExpiresMs = memo.OneByOne, p.Attempt.DeadlineMs // It may run again until then.
	l.beginRoot(p, call, l.awaitedFor(signer, id, agenda{l.state}.isSinceLoss(t)))
}

// failFiring is told of a firing's abort while that still has its locks. One that is rejected has its timer's, unless the
// timer is gone.
func (l *trees) failFiring(p *presence, fault *wire.Fault) {
	a, attempt := agenda{l.state}, p.Attempt
	switch t := a.timerOf(p); {
	case t == nil:
	case contract.Retryable(fault.Code):
		waitMs := min(int64(limits.FirstTimerRetryMs)<<min(attempt.Number-1, 16), limits.LastTimerRetryMs)
		a.putOff(t, waitMs, &ledgerpb.TimerProgress{Attempts: attempt.Number, Refusal: fault, Rejection: t.progress.GetRejection()})
		q := a.queue(t.contract)
		q.PausedMs = max(q.PausedMs, l.clock.ActiveMs) + limits.RefusalPauseMs
	case t.OnReject != "" && attempt.Firing.Rejection == "":
		a.putOff(t, 1, &ledgerpb.TimerProgress{Rejection: fault})
	default:
		l.holds.Erase(timerKey(t.contract, t.name))
	}
}

// timerOf returns the timer of a firing, unless that has been removed or set again.
func (a agenda) timerOf(p *presence) *timer {
	name, _ := partsOf(p.Attempt.Method)
	if t := a.find(name, p.Attempt.Firing.Name); t != nil && t.Id == strings.TrimSuffix(p.Tree.Id, onRejectSuffix) {
		return t
	}
	return nil
}

// ownFiring copies what another ledger has said of a firing.
func ownFiring(lent *wire.Firing) *wire.Firing {
	own := new(wire.Firing)
	for _, party := range lent.Parties {
		own.Parties = append(own.Parties, strings.Clone(party))
	}
	return own
}
