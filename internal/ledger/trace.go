package ledger

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/wire"
)

// Traces travel encoded. Two encoded traces end to end are one trace, so no ledger decodes another's spans.

func (l *Ledger) sinceStart(p *presence) int32 {
	return int32(min(max(l.clock.TimeMs-p.Tree.StartedMs, math.MinInt32), math.MaxInt32))
}

func extendTrace(trace, more []byte) []byte {
	if len(trace)+len(more) > limits.TraceBytes {
		return trace
	}
	return append(trace, more...)
}

func addSpan(trace []byte, span *wire.Span) []byte {
	if longer := appendEncoded(trace, &wire.Trace{Spans: []*wire.Span{span}}); len(longer) <= limits.TraceBytes {
		return longer
	}
	return trace
}

func (l *Ledger) appendSpan(trace []byte, s *segment, ended bool) []byte {
	span := &wire.Span{Path: s.Call.Path, Method: s.Call.Method, StartedMs: s.StartedMs}
	if ended {
		span.EndedMs = new(l.sinceStart(s.presence))
		if s.Call.Tree.DryRun {
			l.planHolds(span, s)
		}
	}
	return addSpan(trace, span)
}

// planHolds lists what a segment of a dry run would hold, as far as the submitter may know.
func (l *Ledger) planHolds(span *wire.Span, s *segment) {
	for _, h := range s.presence.owner.Holds() {
		switch {
		case !h.TouchedBy(s.path):
		case l.mayRead(s.Call.Tree.Signers[0], h.Key()):
			span.Holds = append(span.Holds, &wire.PlannedHold{Key: l.name + "/" + h.Key(), Mode: h.Kind().String(), Amount: h.Net()})
		default:
			span.HiddenHolds++
		}
	}
}

// traceSoFar is what the root knows of a tree that has not finished.
func (l *Ledger) traceSoFar(p *presence) []byte {
	trace := addSpan(nil, &wire.Span{Method: p.Attempt.Method})
	for _, s := range p.segments {
		if s.path != "" {
			trace = l.appendSpan(extendTrace(trace, s.Call.Trail), s, false)
		}
		for i, child := range s.Children {
			if s.Outstanding>>i&1 == 1 {
				path := append(slices.Clip(s.Call.Path), byte(i))
				trace = addSpan(trace, &wire.Span{Path: path, Method: child.Method, StartedMs: child.StartedMs})
			}
		}
		trace = extendTrace(trace, s.Trace)
	}
	return trace
}
