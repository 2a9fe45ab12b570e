package ledger

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Traces travel encoded. Two encoded traces end to end are one trace, so no ledger decodes another's spans.

// usualTraceBytes is room for the spans of five or six segments.
const usualTraceBytes = 192

// sinceStart is never negative, though this ledger's time may be a little behind the root's.
func (l *tracer) sinceStart(p *presence) int32 {
	return int32(min(max(l.clock.TimeMs-p.Tree.StartedMs, 0), math.MaxInt32))
}

// waited is how long a segment has waited for holds so far.
func (l *tracer) waited(s *segment) uint32 {
	if s.WaitingSinceMs == 0 {
		return s.WaitedMs
	}
	return s.WaitedMs + uint32(min(max(l.clock.TimeMs-s.WaitingSinceMs, 0), limits.DeadlineMs))
}

func extendTrace(trace, more []byte) []byte {
	if len(trace)+len(more) > limits.TraceBytes {
		return trace
	}
	return append(trace, more...)
}

// spanWriter is the messages from which every span is encoded, since a deal has too many to allocate them.
type spanWriter struct {
	trace   wire.Trace
	span    wire.Span
	endedMs int32
}

func (w *spanWriter) begin(path []byte, method string, startedMs int32) *wire.Span {
	w.span = wire.Span{Path: path, Method: method, StartedMs: startedMs}
	return &w.span
}

// appendTo appends the span that was begun last.
func (w *spanWriter) appendTo(trace []byte) []byte {
	w.trace.Spans = append(w.trace.Spans[:0], &w.span)
	if longer := appendEncoded(trace, &w.trace); len(longer) <= limits.TraceBytes {
		return longer
	}
	return trace
}

func (l *tracer) appendSpan(trace []byte, s *segment, ended bool) []byte {
	span := l.spans.begin(s.Call.Path, s.Call.Method, s.StartedMs)
	// A ledger whose time is behind the root's shows the span as beginning later than it did.
	span.WaitedMs = min(l.waited(s), uint32(max(l.sinceStart(s.presence)-s.StartedMs, 0)))
	if ended {
		l.spans.endedMs, span.EndedMs = l.sinceStart(s.presence), &l.spans.endedMs
		if s.presence.Tree.DryRun {
			l.planHolds(span, s)
		}
	}
	return l.spans.appendTo(trace)
}

// traceSoFar is what the root knows of a tree that has not finished.
func (l *tracer) traceSoFar(p *presence) []byte {
	top := l.spans.begin(nil, p.Attempt.Method, 0)
	if s := p.segmentAt(nil); s != nil {
		top.WaitedMs = l.waited(s)
	}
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
	}
	return extendTrace(trace, p.Trace)
}
