package format1

import (
	"bytes"
	"math"
	"slices"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

type segment struct {
	*format1pb.Segment
	presence               *presence
	path, contract, method string
	queued                 bool
}

func (p *presence) addSegment(state *format1pb.Segment) *segment {
	s := &segment{Segment: state, presence: p, path: string(state.Call.Path)}
	_, s.contract, s.method, _ = request.SplitMethod(state.Call.Method)
	p.segments = append(p.segments, s)
	return s
}

func (l *Ledger) startSegment(p *presence, call *format1pb.Call) {
	s := p.addSegment(&format1pb.Segment{
		Call: call, StartedMs: l.sinceStart(p), Holders: slices.Clip(call.Holders), Trace: slices.Clip(call.Trace),
	})
	p.SegmentsRun++
	active := l.activeVersion(s.contract)
	switch {
	case active == nil:
		l.failSegment(s, l.fault(contract.NotFound, "ledger %s has no contract %s", l.name, s.contract))
	case p.SegmentsRun > maxSegments:
		l.failSegment(s, l.fault(contract.Failed, "the tree runs more than %d segments on one ledger", maxSegments))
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
		if s.Needed = s.Outstanding; s.Needed == 0 {
			l.reply(s)
		}
	}
}

func (l *Ledger) takeResult(p *presence, result *format1pb.Result) {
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
	result := &format1pb.Result{
		Root: t.Root, Serial: t.Serial, Path: s.Call.Path[:s.Call.ReplyDepth], Token: s.Call.Token, Value: value,
	}
	result.Holders, result.Trace = l.finish(s)
	l.sendResult(s, result)
}

func (l *Ledger) forward(s *segment, call *format1pb.Call) {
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

func (l *Ledger) resultOf(s *segment) ([]byte, *wire.Fault) {
	value, fault := l.joinFields(s.Call.Fields, s.Value)
	if fault == nil && len(s.Call.Fields) > 0 {
		if name, repeated := repeatedName(value); repeated {
			return nil, l.fault(contract.Failed, "a forwarded call's result and the fields added to it both have %.64q", name)
		}
	}
	return value, fault
}

func repeatedName(object []byte) (name []byte, repeated bool) {
	names := make([][]byte, 0, 8)
	var tokens json.Tokenizer
	for tokens.Reset(object); tokens.Next(); {
		if tokens.IsKey && tokens.Depth == 1 {
			names = append(names, tokens.String())
		}
	}
	tokens.Reset(nil)
	slices.SortFunc(names, bytes.Compare)
	for i := 1; i < len(names); i++ {
		if bytes.Equal(names[i-1], names[i]) {
			return names[i], true
		}
	}
	return nil, false
}

func (l *Ledger) joinFields(first, second []byte) ([]byte, *wire.Fault) {
	if len(first) == 0 || len(second) == 0 {
		return append(second, first...), nil
	}
	head, isHead := withinBraces(first)
	tail, isTail := withinBraces(second)
	switch {
	case !isHead || !isTail:
		return nil, l.fault(contract.Failed, "a forwarded call's result and the fields added to it must be JSON objects")
	case len(first)+len(second) > maxArgsBytes:
		return nil, l.fault(contract.Failed, "the result is larger than %d bytes", maxArgsBytes)
	case len(head) == 0:
		return second, nil
	case len(tail) == 0:
		return first, nil
	}
	return slices.Concat([]byte("{"), head, []byte(","), tail, []byte("}")), nil
}

func withinBraces(object []byte) ([]byte, bool) {
	inside, opens := bytes.CutPrefix(bytes.TrimSpace(object), []byte("{"))
	inside, closes := bytes.CutSuffix(inside, []byte("}"))
	return bytes.TrimSpace(inside), opens && closes
}

func (l *Ledger) sinceStart(p *presence) int32 {
	return int32(min(max(l.clock.TimeMs-p.Tree.StartedMs, 0), math.MaxInt32))
}

func extendTrace(trace, more []byte) []byte {
	if len(trace)+len(more) > maxTraceBytes {
		return trace
	}
	return append(trace, more...)
}

type spanWriter struct {
	trace   wire.Trace
	span    wire.Span
	endedMs int32
}

func (w *spanWriter) begin(path []byte, method string, startedMs int32) *wire.Span {
	w.span = wire.Span{Path: path, Method: method, StartedMs: startedMs}
	return &w.span
}

func (w *spanWriter) appendTo(trace []byte) []byte {
	w.trace.Spans = append(w.trace.Spans[:0], &w.span)
	if longer := appendEncoded(trace, &w.trace); len(longer) <= maxTraceBytes {
		return longer
	}
	return trace
}

func (l *Ledger) appendSpan(trace []byte, s *segment, ended bool) []byte {
	span := l.spans.begin(s.Call.Path, s.Call.Method, s.StartedMs)
	if ended {
		l.spans.endedMs, span.EndedMs = l.sinceStart(s.presence), &l.spans.endedMs
		if s.Call.Tree.DryRun {
			l.planHolds(span, s)
		}
	}
	return l.spans.appendTo(trace)
}

func (l *Ledger) traceSoFar(p *presence) []byte {
	l.spans.begin(nil, p.Attempt.Method, 0)
	trace := l.spans.appendTo(nil)
	for _, s := range p.segments {
		if s.path != "" {
			trace = l.appendSpan(extendTrace(trace, s.Call.Trail), s, false)
		}
		for i, child := range s.Children {
			if s.Outstanding>>i&1 == 1 {
				l.spans.begin(append(slices.Clip(s.Call.Path), byte(i)), child.Method, child.StartedMs)
				trace = l.spans.appendTo(trace)
			}
		}
		trace = extendTrace(trace, s.Trace)
	}
	return trace
}

func (l *Ledger) planHolds(span *wire.Span, s *segment) {
	for _, h := range s.presence.owner.Holds() {
		barred := func(signer string) bool { return l.members[signer] == nil || !l.mayRead(signer, h.Key()) }
		switch {
		case !h.TouchedBy(s.path):
		case !slices.ContainsFunc(s.Call.Tree.Signers, barred):
			span.Holds = append(span.Holds, &wire.PlannedHold{Key: l.name + "/" + h.Key(), Mode: h.Kind().String(), Amount: h.Net()})
		default:
			span.HiddenHolds++
		}
	}
}
