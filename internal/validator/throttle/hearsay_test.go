package throttle

import (
	"math"
	"testing"
	"time"
)

func TestOneSeatsWordDoesNotOverloadAnIdleRoot(t *testing.T) {
	root, now := New(), time.Unix(1000, 0)
	for range 50 {
		now = now.Add(Period)
		root.Hear(now, Pressure{Holds: true, Overloaded: true})
		root.Count(now, 0, nil, nil)
		root.Judge(now, Conditions{})
	}
	if root.Limit() < coldCalls {
		t.Errorf("it takes only %d calls", root.Limit())
	}
}

func TestAClientsWildBacklogIsSoonForgotten(t *testing.T) {
	root, now := New(), time.Unix(1000, 0)
	root.Judge(now, Conditions{})
	root.Count(now, 0, map[string]int{"eve": loneCalls}, nil)
	root.Report(now, Backlog{Submitter: "eve", Kept: math.MaxInt32})
	for range 5 * time.Second / Period {
		now = now.Add(Period)
		root.Judge(now, Conditions{})
	}
	if root.all.demand > 100 {
		t.Errorf("5 s later, it believes in a demand of %.0f calls a second", root.all.demand)
	}
}
