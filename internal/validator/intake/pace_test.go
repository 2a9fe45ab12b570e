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
			p.observe(step.latency, 0)
		}
		if got := p.gap().Round(ms); got != step.gap {
			t.Errorf("blocks that take %v are %v apart, not %v", step.latency, got, step.gap)
		}
	}
}

func TestALargeBlockWidensTheGapOnlyIfItHadToWait(t *testing.T) {
	const ms, work = time.Millisecond, 16 * time.Millisecond
	for latency, gap := range map[time.Duration]time.Duration{30 * ms: 0, 36 * ms: 12 * ms, 42 * ms: 30 * ms, 70 * ms: fullGap} {
		var p pace
		for range 100 {
			p.observe(latency, work)
		}
		if got := p.gap().Round(ms); got != gap {
			t.Errorf("blocks of %v of work that take %v are %v apart, not %v", work, latency, got, gap)
		}
	}
}
