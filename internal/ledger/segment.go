package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// segment is one method of a tree, from its call until its result is sent. While it waits it is plain data: the
// method is run again from the top, against the log of what it did and got.
type segment struct {
	*ledgerpb.Segment
	presence *presence
	// From the call: its path, and the parts of its method.
	path, contract, method string
	// ready is set while it is on the ready list, and job while it waits in its lane.
	ready, ended bool
	job          *job
	lane         *lane
	// kept is its call, once it has had to wait.
	kept *callRecord

	room struct {
		state    ledgerpb.Segment
		children [2]*ledgerpb.Child
		child    [2]childRecord
	}
}

type childRecord struct {
	ledgerpb.Child
	token [limits.TokenBytes]byte
}

func (p *presence) addSegment(s *segment, call *ledgerpb.Call) {
	s.presence, s.path = p, string(call.Path)
	s.setCall(call)
	p.segments = append(p.segments, s)
}

func (s *segment) setCall(call *ledgerpb.Call) {
	s.Call = call
	s.contract, s.method = partsOf(call.Method)
}

func (s *segment) addChild() *childRecord {
	var child *childRecord
	if n := len(s.Children); n < len(s.room.child) {
		child = &s.room.child[n]
		*child = childRecord{} // A trial may have used it.
	} else {
		child = new(childRecord)
	}
	s.Children = append(s.Children, &child.Child)
	return child
}

// startSegment takes a well-formed call for a tree that is present, or returns why it cannot. Its work is charged to the
// source.
func (l *presences) startSegment(p *presence, call *ledgerpb.Call, source string) *wire.Fault {
	if fault := l.checkStopped(call); fault != nil {
		return fault
	}
	return l.takeSegment(p, call, source)
}

func (l *catalogue) checkStopped(call *ledgerpb.Call) *wire.Fault {
	if name, _ := partsOf(call.Method); l.isStopped(name) && l.activeVersion(name) != nil {
		return l.stoppedFault(l.activeVersion(name))
	}
	return nil
}

// takeSegment is startSegment for a caller that sees to a stopped contract itself.
func (l *presences) takeSegment(p *presence, call *ledgerpb.Call, source string) *wire.Fault {
	name, _ := partsOf(call.Method)
	active, size, ln := l.activeVersion(name), segmentBytes+callBytes(call), l.laneFor(source, p.Tree.Signers[0])
	switch misplaced := l.checkPlace(p, call, source); {
	case active == nil:
		return l.fault(contract.NotFound, reason.NoContract, l.name, name)
	case p.SegmentsRun >= limits.Segments:
		return l.fault(contract.Failed, reason.TooManySegments, limits.Segments)
	case misplaced != nil:
		return misplaced
	case p.SegmentsRun == 0 && l.queueFull(ln):
		return l.overloaded(reason.QueueFull, p.Tree.Signers[0])
	case !l.keep(p, size):
		return l.overloaded(reason.HoldsCapped, p.Tree.Root)
	}
	l.unpark(p)
	p.SegmentsRun++
	s := l.records.segments.New()
	s.Segment, s.lane = &s.room.state, ln
	s.StartedMs, s.ContractVersion, s.Source, s.BytesKept = l.sinceStart(p), active.Version, source, uint32(size)
	s.Children, s.Revivals, s.Crossed = s.room.children[:0], call.Revivals, call.Crossed
	p.addSegment(s, call)
	l.records.borrowing = append(l.records.borrowing, s)
	l.wake(s)
	return nil
}

// endSegment frees what a segment has taken.
func (l *presences) endSegment(s *segment) {
	s.ended = true
	l.shortfalls.remove(s)
	s.presence.charge(-int(s.BytesKept))
	if kept := s.kept; l.trial != nil && l.trial.mayRestore(s) {
		l.trial.later(func(*strand) { l.records.retire(s, kept) })
	} else {
		l.records.retire(s, kept)
	}
}

// segmentBytes is about what a segment takes in memory, besides its call.
const segmentBytes = 512

func (l *presences) wake(s *segment) {
	if !s.ready {
		s.ready = true
		l.ready = append(l.ready, s)
	}
}

// settle runs segments until every one is waiting for another ledger, another tree or its turn.
func (l *strand) settle() {
	for next := 0; ; {
		waiter := l.nextWaiter()
		if waiter != nil {
			if waiter.IsGuess() {
				l.confirm(waiter)
			} else if !l.runOrQueue(l.segmentOf(waiter)) {
				l.holds.Keep(waiter)
			}
			continue
		}
		if next == len(l.ready) {
			break
		}
		s := l.ready[next]
		next++
		s.ready = false
		if !s.presence.Failed {
			l.runOrQueue(s)
		}
	}
	clear(l.ready)
	l.ready = l.ready[:0]
	l.tidy()
	if l.trial != nil {
		l.trial.settles = true
		l.trial.later((*strand).settle)
	}
}

// nextWaiter finds none for a trial. That is right until its tree ends, and then it has nothing more to run.
func (l *strand) nextWaiter() *hold.Waiter {
	if l.trial != nil {
		return nil
	}
	return l.holds.Next()
}

func (l *strand) segmentOf(waiter *hold.Waiter) *segment {
	return l.presenceOf(waiter.Owner.Root, waiter.Owner.Serial).segmentAt([]byte(waiter.Path))
}

func (l *strand) laneOf(s *segment) *lane {
	if s.lane == nil || s.lane.ended {
		s.lane = l.laneFor(s.Source, s.presence.Tree.Signers[0])
	}
	return s.lane
}

func (l *strand) runOrQueue(s *segment) (ran bool) {
	if s.WaitingSinceMs != 0 {
		s.WaitedMs, s.WaitingSinceMs = l.waited(s), 0
	}
	ln := l.laneOf(s)
	ran = l.prompt(ln)
	if ran {
		l.runSegment(ln, s)
	} else {
		l.queueSegment(ln, s)
	}
	return ran
}

func (l *strand) queueSegment(ln *lane, s *segment) {
	if l.trial != nil && l.trial.queues {
		l.trial.queued = s
		l.trial.later(func(l *strand) { l.queueSegment(ln, s) })
		return
	}
	l.inTurn()
	if !s.Queued { // One that is being restored keeps the size that it had.
		s.Queued, s.BytesSinceQueued = true, 0
	}
	s.job = &job{age: s.presence.ownAge(), path: s.path, segment: s, bytes: int(s.BytesKept - s.BytesSinceQueued)}
	l.meter.push(ln, s.job)
}

// runSegment runs a segment as far as it goes, and sends what that produces.
func (l *strand) runSegment(ln *lane, s *segment) {
	defer l.charge(ln, l.beginJob())
	p := s.presence
	s.Needed = 0
	if l.crowdsRoot(p) {
		l.failSegment(s, l.overloaded(reason.StreamFull, p.Tree.Root))
		return
	}
	if fault := l.checkRootsVersion(s); fault != nil {
		l.failSegment(s, fault)
		return
	}
	if fault := l.checkActors(p.Tree); fault != nil {
		l.failSegment(s, fault)
		return
	}
	if !s.Returned && l.meter.disksFull {
		l.failSegment(s, l.overloaded(reason.DisksFull, l.name))
		return
	}
	if !s.Returned {
		ended := l.run(s)
		if ended.fault != nil {
			l.failSegment(s, ended.fault)
			return
		}
		for _, call := range ended.calls {
			call.Beside = call.Beside || p.Tree.Provable && !s.runsAlone()
			call.Crossed = s.Crossed
			l.sendCall(ln, s, &call.Call)
			if p.Failed {
				return
			}
		}
		switch {
		case ended.forward != nil:
			l.forward(ln, s, ended.forward, ended.fields)
		case ended.wait != nil:
			l.forecast(s, ended.wait)
		case ended.suspended:
			l.queueSegment(ln, s)
		}
	}
	if s.Returned {
		// A call that nobody waited for can still fail, so the result waits for them all.
		s.Needed = s.Outstanding
		if s.Needed == 0 {
			l.reply(ln, s)
		}
	}
	if s.Call.InTurn {
		l.endTurn(s)
	}
	if !s.ended {
		l.reportIfStuck(s)
	}
}

// takeResult gives a segment the result of one of its calls.
func (l *strand) takeResult(from string, p *presence, result *ledgerpb.Result) {
	last := len(result.Path) - 1
	s, child := p.segmentAt(result.Path[:last]), int(result.Path[last])
	if s == nil || s.Outstanding>>child&1 == 0 || !answers(from, result, s.Children[child].Method, s.Children[child].Token) {
		return
	}
	s.Crossed = s.Crossed || result.Crossed && isHopeful(s.Call)
	if result.Stuck {
		l.takeReport(from, s, s.Children[child], result)
		return
	}
	s.Revivals ^= s.Children[child].StuckRevivals ^ result.Revivals
	value, fault := l.resultValue(result)
	switch {
	case fault != nil:
	case p.runsBeneath(result.Path):
		fault = l.fault(contract.Failed, reason.EarlyResult, from)
	case !l.keep(p, len(value)):
		fault = l.overloaded(reason.HoldsCapped, p.Tree.Root)
	}
	if fault != nil {
		l.failSegment(s, fault)
		return
	}
	s.Children[child].Value = value
	s.BytesKept += uint32(len(value))
	if s.Queued {
		s.BytesSinceQueued += uint32(len(value))
	}
	s.Outstanding &^= 1 << child
	if s.Needed != 0 && s.Needed&s.Outstanding == 0 {
		s.Needed = 0 // Another result must not wake it again while it waits for its turn.
		l.wake(s)
	}
	l.reportIfStuck(s)
}

// finish ends a segment that has nothing outstanding, or only the call that it forwards to.
func (l *strand) finish(s *segment, forward *ledgerpb.Call) {
	p := s.presence
	if l.has(rule.ProvenLineage) {
		p.noteFinished(s, forward)
	}
	p.segments = slices.DeleteFunc(p.segments, func(other *segment) bool { return other == s })
	before := len(p.Trace)
	p.Trace = l.appendSpan(p.Trace, s, true)
	p.charge(len(p.Trace) - before)
	l.endSegment(s)
	l.touch(p)
}

func (l *strand) reply(ln *lane, s *segment) { l.sendResult(ln, s, s.result()) }

// result addresses a segment's value to its caller.
func (s *segment) result() *ledgerpb.Result {
	call, t := s.Call, s.presence.Tree
	return &ledgerpb.Result{
		Root: t.Root, Serial: t.Serial, Path: call.Path[:len(call.Path)-len(call.Hops)],
		Hops: call.Hops, Token: call.Token, Value: s.Value, Revivals: s.Revivals, Crossed: s.Crossed,
	}
}
