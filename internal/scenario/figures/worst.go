package figures

import "math"

// slowMs is the p99 above which a second counts as slow.
const slowMs = 1000

// Worst describes the seconds of a stretch of time, each by the p99 of the deals that were due in it.
type Worst struct {
	// Second has the highest, which is nil if it falls among refusals.
	Second int      `json:"second"`
	P99Ms  *float64 `json:"p99_ms"`
	// Slow counts the seconds with a p99 over 1 s. The last of them ended SlowUntilMs after the stretch began.
	Slow        int     `json:"slow"`
	SlowUntilMs float64 `json:"slow_until_ms"`
}

func worstOf(deals []sample, fromMs float64) (worst Worst) {
	highest := -1.0
	for second, s := range seconds(deals) {
		p99 := math.Inf(1)
		if s.Count == 0 {
			continue
		} else if s.P99Ms != nil {
			p99 = *s.P99Ms
		}
		if p99 > highest {
			highest, worst.Second, worst.P99Ms = p99, second, s.P99Ms
		}
		if p99 > slowMs {
			worst.Slow, worst.SlowUntilMs = worst.Slow+1, float64(second+1)*1000-fromMs
		}
	}
	return worst
}
