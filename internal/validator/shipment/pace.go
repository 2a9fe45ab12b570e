package shipment

import (
	"slices"
	"time"
)

const (
	// The shelf is listed every surveyEvery. If that is always slow, it is given one part in listShare of the time.
	surveyEvery = 15 * time.Second
	listShare   = 50
)

// pace is how long the last few lists took. Only the quickest counts, since the others may have met a stall.
type pace [3]time.Duration

func (p *pace) usual() time.Duration { return slices.Min(p[:]) }

// pauseAfter notes how long a list took, and returns how long to wait for the next.
func (p *pace) pauseAfter(took time.Duration) time.Duration {
	*p = pace{took, p[0], p[1]}
	return max(surveyEvery, listShare*p.usual())
}
