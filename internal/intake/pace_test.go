package intake

import (
	"testing"
	"time"
)

func TestGapFollowsLatency(t *testing.T) {
	const ms = time.Millisecond
	var p pace
	for _, step := range []struct{ latency, gap time.Duration }{
		{8 * ms, 24 * ms}, {40 * ms, fullGap}, {300 * ms, 150 * ms}, {time.Minute, longestSample / 2}, {8 * ms, 24 * ms},
	} {
		for range 100 {
			p.observe(step.latency)
		}
		if got := p.gap().Round(ms); got != step.gap {
			t.Errorf("blocks that take %v are %v apart, not %v", step.latency, got, step.gap)
		}
	}
}
