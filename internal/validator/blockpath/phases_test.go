package blockpath

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheLeaderReportsThePhasesBeforeExecution(t *testing.T) {
	w := newWorld(t)
	phases := map[string][]time.Duration{}
	w.fx.seat(0).checkTakes = 3 * ms
	w.fx.seat(0).Observe = func(phase string, took time.Duration) { phases[phase] = append(phases[phase], took) }
	w.fx.seat(1).Observe = func(phase string, _ time.Duration) { t.Errorf("a follower reported the phase %q", phase) }
	w.cash.load(time.Second, "fx put")
	w.settle()
	for phase, longest := range map[string]time.Duration{"wait": leastGap, "check": 10 * ms, "order": 10 * w.delay} {
		if took := phases[phase]; len(took) == 0 || slices.Min(took) < 0 || slices.Max(took) == 0 || slices.Max(took) > longest {
			t.Errorf("the phase %q took %v, and should take up to %v", phase, took, longest)
		}
	}
}
