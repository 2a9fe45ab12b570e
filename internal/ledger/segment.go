package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

// segment is one method of a tree, from its call until its result is sent. While it waits it is plain data: the
// method is run again from the top, against the log of what it did and got.
type segment struct {
	*ledgerpb.Segment
	presence *presence
	// From the call: its path, and the parts of its method.
	path, contract, method string
	// queued is set while it is on the ready list.
	queued bool
}

func (p *presence) addSegment(state *ledgerpb.Segment) *segment {
	s := &segment{Segment: state, presence: p, path: string(state.Call.Path)}
	_, s.contract, s.method, _ = request.SplitMethod(state.Call.Method)
	p.segments = append(p.segments, s)
	return s
}

// startSegment takes a well-formed call for a tree that is present.
func (l *Ledger) startSegment(p *presence, call *ledgerpb.Call) {
	s := p.addSegment(&ledgerpb.Segment{
		Call: call, StartedMs: l.sinceStart(p), Holders: slices.Clip(call.Holders), Trace: slices.Clip(call.Trace),
	})
	p.SegmentsRun++
	active := l.activeVersion(s.contract)
	switch {
	case active == nil:
		l.failSegment(s, l.fault(contract.NotFound, "ledger %s has no contract %s", l.name, s.contract))
	case p.SegmentsRun > limits.Segments:
		l.failSegment(s, l.fault(contract.Failed, "the tree runs more than %d segments on one ledger", limits.Segments))
	case l.clock.Logical >= p.Tree.LeaseEnd:
		l.failSegment(s, l.fault(contract.Deadline, "the call came after the tree's deadline"))
	default:
		s.ContractVersion = active.Version
		l.wake(s)
	}
}

func (l *Ledger) wake(s *segment) {
	if !s.queued {
		s.queued = true
		l.ready = append(l.ready, s)
	}
}

// settle runs segments until every one is waiting for another ledger or another tree.
func (l *Ledger) settle() {
	for next := 0; ; {
		if waiter := l.holds.Next(); waiter != nil {
			l.advance(l.presences[waiter.Owner.ID].segmentAt([]byte(waiter.Path)))
			continue
		}
		if next == len(l.ready) {
			break
		}
		s := l.ready[next]
		next++
		if s.queued = false; !s.presence.Failed {
			l.advance(s)
		}
	}
	clear(l.ready)
	l.ready = l.ready[:0]
}

// advance runs a segment as far as it goes, and sends what that produces.
func (l *Ledger) advance(s *segment) {
	p := s.presence
	s.Needed = 0
	if !s.Returned {
		ended := l.run(s)
		if ended.fault != nil {
			l.failSegment(s, ended.fault)
			return
		}
		for _, call := range ended.calls {
			if l.sendCall(s, call); p.Failed {
				return
			}
		}
		if ended.forward != nil {
			l.forward(s, ended.forward)
			return
		}
	}
	if s.Returned {
		// A call that nobody waited for can still fail, so the result waits for them all.
		if s.Needed = s.Outstanding; s.Needed == 0 {
			l.reply(s)
		}
	}
}

// takeResult gives a segment the result of one of its calls.
func (l *Ledger) takeResult(p *presence, result *ledgerpb.Result) {
	last := len(result.Path) - 1
	s, child := p.segmentAt(result.Path[:last]), int(result.Path[last])
	if s == nil || child >= len(s.Children) || s.Outstanding>>child&1 == 0 || s.Children[child].Token != result.Token {
		return
	}
	s.Children[child].Value = result.Value
	s.Outstanding &^= 1 << child
	s.Holders = union(s.Holders, result.Holders...)
	s.Trace = extendTrace(s.Trace, result.Trace)
	if s.Needed != 0 && s.Needed&s.Outstanding == 0 {
		l.wake(s)
	}
}

// finish ends a segment that has nothing outstanding. It returns the holders and the trace of all that it has done.
func (l *Ledger) finish(s *segment) (holders []string, trace []byte) {
	p := s.presence
	p.segments = slices.DeleteFunc(p.segments, func(other *segment) bool { return other == s })
	return union(s.Holders, l.name), l.appendSpan(s.Trace, s, true)
}

func (l *Ledger) reply(s *segment) {
	value, fault := l.resultOf(s)
	if fault != nil {
		l.failSegment(s, fault)
		return
	}
	t := s.Call.Tree
	result := &ledgerpb.Result{
		Root: t.Root, Serial: t.Serial, Path: s.Call.Path[:s.Call.ReplyDepth], Token: s.Call.Token, Value: value,
	}
	result.Holders, result.Trace = l.finish(s)
	l.sendResult(s, result)
}

// forward ends a segment with a call that answers in its place.
func (l *Ledger) forward(s *segment, call *ledgerpb.Call) {
	fields, fault := l.joinFields(s.Call.Fields, call.Fields)
	if fault != nil {
		l.failSegment(s, fault)
		return
	}
	call.Fields, call.Trail = fields, s.Call.Trail
	call.ReplyTo, call.ReplyDepth, call.Token = s.Call.ReplyTo, s.Call.ReplyDepth, s.Call.Token
	call.Holders, call.Trace = l.finish(s)
	l.sendCall(s, call)
}

func union(set []string, more ...string) []string {
	for _, name := range more {
		if !slices.Contains(set, name) {
			set = append(slices.Grow(set, len(more)), name)
		}
	}
	return set
}
