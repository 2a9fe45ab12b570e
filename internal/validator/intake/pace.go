package intake

import "time"

// Every block has a fixed cost, so the best time between blocks depends on how much CPU there is to spare. A leader
// learns that from how long its blocks take, from proposal to execution: as the machines fill up, that grows, blocks
// become fewer and larger, and the machines have room again. A deal's latency is least at a gap of about three times
// that. Slow links also take long, and gain nothing from waiting, so the gap stops growing at fullGap. It then grows
// again only as far as keeps two blocks under way.
//
// A large block takes long even on an idle machine, and a wider gap would only make the next one larger. So what its
// size explains does not count: the CPU time of executing it, and as much again for sending, syncing and decoding it.
const (
	gapPerLatency  = 3
	latencyPerWork = 2
	fullGap        = 50 * time.Millisecond
	// longestSample keeps one stall from slowing the blocks after it.
	longestSample = 500 * time.Millisecond
)

// pace is how long this leader's blocks have lately taken, and the CPU time of executing one.
type pace struct{ latency, work time.Duration }

func (p *pace) observe(latency, work time.Duration) {
	p.latency += (min(latency, longestSample) - p.latency) / 8
	p.work += (min(work, longestSample) - p.work) / 8
}

// gap is the least time between two proposals.
func (p *pace) gap() time.Duration {
	waited := max(p.latency-latencyPerWork*p.work, 0)
	return max(min(gapPerLatency*waited, fullGap), waited/2)
}
