package ledger_test

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// waits returns how long each ledger's segment of a tree waited, by its fullest span.
func (w *world) waits(id string) map[string]uint32 {
	trace, waits := &wire.Trace{}, map[string]uint32{}
	if err := proto.Unmarshal(w.outcomes[id].GetTrace(), trace); err != nil {
		w.t.Fatal(err)
	}
	for _, span := range trace.Spans {
		waits[span.Method[:1]] = span.WaitedMs
	}
	return waits
}

func TestATraceShowsHowLongEachSegmentWaitedForOtherTrees(t *testing.T) {
	for name, c := range map[string]struct {
		format       uint32
		root, script string
		deadlineMs   uint32
		want         map[string]uint32
	}{
		"a lock":             {limits.Format, "c", "call b [ put k 2 ]", 0, map[string]uint32{"c": 0, "b": 300}},
		"a lock at the root": {limits.Format, "b", "put k 2 call c [ ]", 0, map[string]uint32{"b": 300, "c": 0}},
		"funds":              {limits.Format, "c", "call b [ add f -5 ]", 0, map[string]uint32{"c": 0, "b": 300}},
		"a rejection":        {limits.Format, "c", "call b [ put k 2 add f -99 ]", 0, map[string]uint32{"c": 0, "b": 300}},
		"the deadline":       {limits.Format, "b", "put k 2", 100, map[string]uint32{"b": 300}},
		"no wait":            {limits.Format, "c", "call b [ put other 2 ]", 0, map[string]uint32{"c": 0, "b": 0}},
		"format 2":           {2, "c", "call b [ put k 2 ]", 0, map[string]uint32{"c": 0, "b": 0}},
	} {
		w := newWorld(t, "b f 0", nil)
		w.upgrade(c.format)
		w.restarts, w.cut["b>a"] = true, true
		w.submit(w.call("holder", "a", "call b [ put k 1 add f 5 ]"))
		w.settle()
		w.nowMs += 50
		waiter := w.call("waiter", c.root, c.script)
		waiter.DeadlineMs = c.deadlineMs
		w.submit(waiter)
		w.settle()
		w.nowMs += 300
		w.block(w.ledger("b"), &wire.Payload{})
		clear(w.cut)
		w.settle()
		if got := w.waits("waiter"); !maps.Equal(got, c.want) {
			t.Errorf("%s: %s waited %v, want %v", name, describe(w.outcomes["waiter"]), got, c.want)
		}
	}
}
