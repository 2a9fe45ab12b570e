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
	"harbourline.example/calltree/internal/protocol/rule"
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
	all := l.clock.Agenda
	if all == nil || l.closed() {
		return
	}
	var ready []*ledgerpb.TimerQueue
	for _, q := range all.Queues {
		if len(l.readyLines(q)) > 0 {
			ready = append(ready, q)
		}
	}
	all.UsedUs = max(all.UsedUs, (l.clock.ActiveMs-limits.TickMs)*1000)
	shareOut(ready, int(l.clock.ActiveMs*1000-all.UsedUs)/firingUs, func(q *ledgerpb.TimerQueue, share int) int {
		lines := l.readyLines(q)
		if !l.has(rule.TimersInLines) {
			lines = []*ledgerpb.TimerQueue{q}
		}
		taken := shareOut(lines, share, func(line *ledgerpb.TimerQueue, share int) int { return l.fireLine(q, line, share) })
		all.Queues = toBack(all.Queues, q)
		return taken
	})
}

// shareOut offers each queue in turn an equal part of the firings that are left, and returns how many they have taken.
func shareOut(queues []*ledgerpb.TimerQueue, most int, take func(q *ledgerpb.TimerQueue, share int) int) (taken int) {
	for i, q := range queues {
		left, others := most-taken, len(queues)-1-i
		if left == 0 {
			break
		}
		taken += take(q, (left+others)/(others+1))
	}
	return taken
}

func toBack(queues []*ledgerpb.TimerQueue, q *ledgerpb.TimerQueue) []*ledgerpb.TimerQueue {
	return append(slices.DeleteFunc(queues, func(other *ledgerpb.TimerQueue) bool { return other == q }), q)
}

func (l firings) readyLines(q *ledgerpb.TimerQueue) (ready []*ledgerpb.TimerQueue) {
	for line := range linesOf(q) {
		if line.NextMs <= (agenda{l.state}).nowMs() && l.roomFor(q, line) > 0 {
			ready = append(ready, line)
		}
	}
	return ready
}

// fireLine returns how much of its share a line has used. One that has been left no room keeps its turn.
func (l firings) fireLine(q, line *ledgerpb.TimerQueue, share int) int {
	a, most := agenda{l.state}, max(min(share, l.roomFor(q, line)), 0)
	if line != q && most > 0 {
		q.Lines = toBack(q.Lines, line)
	}
	names := a.takeFromLine(line, most)
	for _, name := range names {
		l.clock.Agenda.UsedUs += firingUs
		l.random.turnToNext()
		l.fire(q, a.find(q.Contract, name))
		l.settle()
	}
	return len(names)
}

// roomFor returns how many firings a line may start. Timers take no place for a tree once half are taken, unless the contract
// has few. A line with few may pass the contract's limit, since another's firings may be waiting for a ledger that has gone.
func (l firings) roomFor(q, line *ledgerpb.TimerQueue) int {
	signer := request.ContractSigner(l.name, q.Contract)
	ln := l.meter.byName[hold.Payer{Ledger: l.name, Member: signer}]
	if ln != nil && len(ln.jobs) > 0 || line.PausedMs > l.clock.ActiveMs {
		return 0
	}
	places, own := int(l.charter.Limits.Trees), l.bySubmitter[signer]
	room := min(max(places/2-l.undecided(), places/8+1-own), limits.Firings-own)
	if line != q {
		spare := min(limits.Firings, places/8) // A small ledger has a lower limit, and as much again to spare.
		room = max(room, min(limits.FiringsOfALine-l.byLine[line.Contract], 2*spare-own))
	}
	if isRationed(line) || !l.has(rule.TimersInLines) {
		room = min(room, limits.ChainedAtOnce-int(q.OwedMs/chainedMs))
	}
	return min(room, places-l.undecided())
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
	case a.mayBeAnother(t.contract, t.SetTimer):
		l.hold(t, l.fault(contract.Unavailable, reason.TimerInDoubt, l.name))
	case isFinal(last) || l.firedInLostBlocks(t.contract, t.SetTimer),
		l.usedByPredecessor(signer, id) || l.usedByPredecessor(signer, t.Id+onRejectSuffix):
		l.endAsSplit(t, signer)
	case a.mayHaveFired(t):
		l.hold(t, l.fault(contract.Unavailable, reason.TimerInDoubt, l.name))
	case a.isHeld(t.contract, t.name, t.SetTimer), a.awaitsRelease(t):
	case l.activeVersion(t.contract) == nil: // A first state had the timer.
		l.hold(t, l.fault(contract.Unavailable, reason.NoContract, l.name, t.contract))
	case t.DueMs > a.nowMs(): // It was refused, and then the time was set back.
		a.putOff(t, t.DueMs-a.nowMs(), t.sameProgress())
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
	progress := t.sameProgress()
	progress.Refusal = why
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
		l.emitEvent(ownTree(l.name, t.contract, t.Id), event)
	}
	l.holds.Replace(key, nil)
}

// ownTree is what an event about a timer is stated under, if no call has caused it.
func ownTree(ledger, contract, id string) *ledgerpb.Tree {
	return &ledgerpb.Tree{Root: ledger, Id: id, Signers: []string{request.ContractSigner(ledger, contract)}}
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
	} else if kept := t.progress; kept.GetPriority() != 0 {
		l.takeOver(kept.Refusal, &ledgerpb.Memo{Priority: kept.Priority, InTurn: kept.InTurn, OneByOne: kept.OneByOne}, memo)
	}
	p, rejection := l.startTree(call, memo.Priority, l.clock.TimeMs), t.progress.GetRejection()
	p.Tree.Keys, p.Tree.Firing = make([]byte, limits.FingerprintBytes), &wire.Firing{Parties: t.Parties}
	p.Tree.TimerMarks = t.Marks
	if t.FormerId != "" {
		p.Tree.FormerId = t.FormerId + strings.TrimPrefix(id, t.Id)
	}
	p.Attempt.InTurn, p.Attempt.Firing = memo.InTurn, &wire.Firing{
		Name: t.name, DueMs: t.DueMs, Parties: t.Parties, Rejection: rejection.GetCode(), RejectedBy: rejection.GetLedger(),
	}
	p.Attempt.OneByOne, call.ExpiresMs = memo.OneByOne, p.Attempt.DeadlineMs // It may run again until then.
	if t.line() != "" {
		p.Attempt.TimerLine = linePath(t.contract, t.line())
		l.countInLine(p, 1)
	}
	l.beginRoot(p, call, l.awaitedFor(signer, id, agenda{l.state}.isSinceLoss(t)))
}

// countInLine keeps count of each line's undecided firings.
func (l *shared) countInLine(p *presence, change int) {
	if line := p.Attempt.TimerLine; line != "" {
		l.byLine[line] += change
		if l.byLine[line] == 0 {
			delete(l.byLine, line)
		}
	}
}

// failFiring is told of a firing's abort while that still has its locks. One that is rejected has its timer's, unless the
// timer is gone.
func (l *trees) failFiring(p *presence, fault *wire.Fault) {
	a, attempt := agenda{l.state}, p.Attempt
	switch t := a.timerOf(p); {
	case t == nil:
	case contract.Retryable(fault.Code):
		waitMs := min(int64(limits.FirstTimerRetryMs)<<min(attempt.Number-1, 16), limits.LastTimerRetryMs)
		progress := &ledgerpb.TimerProgress{Attempts: attempt.Number, Refusal: fault, Rejection: t.progress.GetRejection()}
		if l.has(rule.TimersKeepTurns) {
			memo := new(ledgerpb.Memo)
			l.handOn(p, fault, memo)
			progress.Priority, progress.InTurn, progress.OneByOne = memo.Priority, memo.InTurn, memo.OneByOne
		}
		// A member's call or the ration has paid for a first firing. Nothing has paid for a retry.
		if line := findLine(a.queue(t.contract), t.line()); hasRetries(line) || !l.has(rule.TimersInLines) {
			line.PausedMs = max(line.PausedMs, l.clock.ActiveMs) + limits.RefusalPauseMs
		}
		a.putOff(t, waitMs, progress)
	case t.OnReject != "" && attempt.Firing.Rejection == "":
		a.putOff(t, 1, &ledgerpb.TimerProgress{Rejection: fault})
	default:
		l.holds.Replace(timerKey(t.contract, t.name), nil)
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
