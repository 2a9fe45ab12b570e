package pool

import "time"

// A leader is replaced only if several validators want that, and at first only one has the request that it leaves out.
// So the oldest request of a queue is spread to all of them some time before anyone complains. It is a witness for the
// rest of its queue, which need not be copied.
const (
	stalledAfter = 100 * time.Millisecond // with no block at all since the request came
	spreadAfter  = 400 * time.Millisecond
	witnesses    = 8 // spread by one review

	// Both must pass, so that neither slow links nor fast blocks look like censorship.
	censoredAfter  = 1200 * time.Millisecond
	censoredBlocks = 8
)

// Wait is since when the leader has had something that belongs in a block. The zero Wait is for nothing.
type Wait struct {
	Since  time.Time
	Height uint64
}

// Censored reports whether the wait has been too long for an honest leader.
func (w Wait) Censored(now time.Time, height uint64) bool {
	return !w.Since.IsZero() && now.Sub(w.Since) >= censoredAfter && height >= w.Height+censoredBlocks
}

// Review returns the requests that every validator should be shown, and whether blocks keep leaving one out.
func (p *Pool) Review(now time.Time) (spread []Request, censored bool) {
	for _, q := range p.queues {
		oldest := q.items[0]
		censored = censored || oldest.wait.Censored(now, p.height)
		waited := now.Sub(oldest.wait.Since)
		late := waited >= spreadAfter || waited >= stalledAfter && p.height == oldest.wait.Height
		if late && len(spread) < witnesses && now.Sub(oldest.spreadAt) >= max(spreadAfter, waited/2) {
			oldest.spreadAt = now
			spread = append(spread, oldest.Request)
		}
	}
	return spread, censored
}

// NewLeader starts every request's wait again.
func (p *Pool) NewLeader(now time.Time) {
	for _, waiting := range p.items {
		waiting.wait = Wait{now, p.height}
	}
}
