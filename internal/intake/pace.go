package intake

import "time"

// Every block has a fixed cost, so the best time between blocks depends on how much CPU there is to spare. A leader
// learns that from how long its blocks take, from proposal to execution: as the machines fill up, that grows, blocks
// become fewer and larger, and the machines have room again. A deal's latency is least at a gap of about three times
// that. Slow links and large blocks also take long, and gain nothing from waiting, so the gap stops growing at fullGap.
// It then grows again only as far as keeps two blocks under way.
const (
	gapPerLatency = 3
	fullGap       = 50 * time.Millisecond
	// longestSample keeps one stall from slowing the blocks after it.
	longestSample = 500 * time.Millisecond
)

// pace is how long this leader's blocks have lately taken.
type pace struct{ latency time.Duration }

func (p *pace) observe(latency time.Duration) {
	p.latency += (min(latency, longestSample) - p.latency) / 8
}

// gap is the least time between two proposals.
func (p *pace) gap() time.Duration {
	return max(min(gapPerLatency*p.latency, fullGap), p.latency/2)
}
