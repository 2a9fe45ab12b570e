// Package trace turns the spans of a certified outcome into its call tree, and draws it as text.
package trace

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// Segment is one call of a tree.
type Segment struct {
	*wire.Span
	// Failed is set on the segment that the outcome's fault names.
	Failed bool
	Calls  []*Segment
}

// Tree returns the root segment. A segment whose parent the root did not hear of hangs from its nearest known ancestor.
func Tree(outcome *wire.Outcome, spans []*wire.Span) *Segment {
	byPath := map[string]*Segment{"": {Span: &wire.Span{Method: outcome.Method}}}
	for _, span := range spans {
		byPath[string(span.Path)] = &Segment{Span: span}
	}
	if fault := outcome.Fault; fault.GetMethod() != "" {
		if byPath[string(fault.Path)] == nil {
			byPath[string(fault.Path)] = &Segment{Span: &wire.Span{Path: fault.Path, Method: fault.Method}}
		}
		byPath[string(fault.Path)].Failed = true
	}
	for _, path := range slices.Sorted(maps.Keys(byPath))[1:] {
		parent := path[:len(path)-1]
		for byPath[parent] == nil {
			parent = parent[:len(parent)-1]
		}
		byPath[parent].Calls = append(byPath[parent].Calls, byPath[path])
	}
	decidedMs := int64(math.MaxInt32)
	if outcome.DecidedMs != 0 {
		decidedMs = min(decidedMs, max(0, outcome.DecidedMs-outcome.StartedMs))
	}
	byPath[""].fitCalls(int32(decidedMs))
	return byPath[""]
}

// fitCalls moves each call to where it can have run, which is after its caller's start and by the tree's decision. Each is timed
// by its own ledger's clock, and those differ.
func (s *Segment) fitCalls(decidedMs int32) {
	for _, call := range s.Calls {
		lastMs := call.StartedMs
		if call.EndedMs != nil {
			lastMs = *call.EndedMs
		}
		if shift := max(s.StartedMs-call.StartedMs, min(lastMs, decidedMs)-lastMs); shift != 0 {
			call.Span = proto.CloneOf(call.Span)
			call.StartedMs += shift
			if call.EndedMs != nil {
				*call.EndedMs += shift
			}
		}
		call.fitCalls(decidedMs)
	}
}

// Draw visits the segments from the top down. Each label is the segment's method, after the branches that lead to it.
func (s *Segment) Draw(visit func(label string, segment *Segment)) { s.draw("", "", visit) }

func (s *Segment) draw(branch, indent string, visit func(string, *Segment)) {
	visit(branch+s.Method, s)
	for i, call := range s.Calls {
		if i < len(s.Calls)-1 {
			call.draw(indent+"├─ ", indent+"│  ", visit)
		} else {
			call.draw(indent+"└─ ", indent+"   ", visit)
		}
	}
}

// Timing says when the segment ran, counting from the start of its tree, and how long other trees kept it waiting.
func (s *Segment) Timing() (words string) {
	switch {
	case s.Failed:
		words = "failed"
	case s.EndedMs == nil:
		words = fmt.Sprintf("from %d ms", s.StartedMs)
	default:
		words = fmt.Sprintf("%d to %d ms", s.StartedMs, *s.EndedMs)
	}
	if s.WaitedMs > 0 {
		words += fmt.Sprintf(", waited %d ms for locks", s.WaitedMs)
	}
	return words
}
