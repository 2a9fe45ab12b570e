package trace_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ops/trace"
	"harbourline.example/calltree/wire"
)

func TestDraw(t *testing.T) {
	outcome := &wire.Outcome{Method: "a/x.root", Fault: &wire.Fault{Method: "d/x.deep", Path: []byte{0, 3, 1}}}
	spans := []*wire.Span{
		{Path: []byte{1}, Method: "c/x.second", StartedMs: 5},
		{Path: []byte{0}, Method: "b/x.first", StartedMs: 4},
		{Path: []byte{1}, Method: "c/x.second", StartedMs: 5, EndedMs: new(int32(9))},
	}
	var drawn strings.Builder
	trace.Tree(outcome, spans).Draw(func(label string, segment *trace.Segment) {
		drawn.WriteString("\n" + label + ": " + segment.Timing())
	})
	const want = `
a/x.root: from 0 ms
├─ b/x.first: from 4 ms
│  └─ d/x.deep: failed
└─ c/x.second: 5 to 9 ms`
	if drawn.String() != want {
		t.Errorf("drew%s\nwant%s", &drawn, want)
	}
}

func TestNoCallStartsBeforeItsCaller(t *testing.T) {
	spans := []*wire.Span{
		{Path: []byte{0}, Method: "b/x.first", StartedMs: 40, EndedMs: new(int32(90))},
		{Path: []byte{0, 0}, Method: "c/x.second", StartedMs: -5, EndedMs: new(int32(15))},
	}
	second := trace.Tree(&wire.Outcome{Method: "a/x.root"}, spans).Calls[0].Calls[0]
	if second.Timing() != "40 to 60 ms" || spans[1].StartedMs != -5 || *spans[1].EndedMs != 15 {
		t.Errorf("it ran %s, and its span is now %v", second.Timing(), spans[1])
	}
}

func TestNoCallRunsAfterItsTreeWasDecided(t *testing.T) {
	outcome := &wire.Outcome{Method: "a/x.root", StartedMs: 1000, DecidedMs: 1060}
	spans := []*wire.Span{
		{Path: []byte{0}, Method: "ahead/x.first", StartedMs: 410, EndedMs: new(int32(450))},
		{Path: []byte{0, 0}, Method: "c/x.second", StartedMs: 30, EndedMs: new(int32(35))},
		{Path: []byte{1}, Method: "ahead/x.unended", StartedMs: 420},
	}
	var drawn []string
	trace.Tree(outcome, spans).Draw(func(_ string, segment *trace.Segment) { drawn = append(drawn, segment.Timing()) })
	if got, want := strings.Join(drawn, ", "), "from 0 ms, 20 to 60 ms, 30 to 35 ms, from 60 ms"; got != want {
		t.Errorf("they ran %s, and not %s", got, want)
	}
}
