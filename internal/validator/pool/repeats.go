package pool

import (
	"cmp"
	"sort"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Anyone who has seen a request can send it again, and only the ledger's state tells such a repeat from a new request. A repeat
// still needs its answer, since its client may have missed the first. So a wary pool proposes a request only once it has been
// sifted, and moves the repeats to queues of their own. Those have their own room, and only a few are under way at a time.

// Repeats is how many requests that are known to be repeats a pool proposes before it waits for them to be delivered.
// A large one counts once more for each KiB.
const Repeats = 128

// RepeatedBytes is more than those can add up to, since the last may be of any size.
const RepeatedBytes = Repeats*turnBytes + limits.RequestBytes

// Verdict is what a request has turned out to be.
type Verdict struct {
	Request
	// Subject names what the request would use up, such as its id. It is empty for a repeat.
	Subject string
	of      *item
}

// Beware says whether requests must be sifted before they are proposed.
func (p *Pool) Beware(wary bool) { p.wary = wary }

// Unsifted returns about as many blank verdicts as asked for, on the oldest requests of each queue that have had none.
func (p *Pool) Unsifted(count int) (blank []Verdict) {
	for _, q := range p.queues {
		rest := q.items[sort.Search(len(q.items), func(n int) bool { return !q.items[n].sifted }):]
		for _, waiting := range rest[:min(len(rest), count/len(p.queues)+1)] {
			blank = append(blank, Verdict{Request: waiting.Request, of: waiting})
		}
	}
	return blank
}

// Sift takes those verdicts back. Of those that wait with one subject, all but the first are repeats. It
// returns how many repeats it found, and how many from each origin it dropped for want of room.
func (p *Pool) Sift(verdicts []Verdict) (repeats int, dropped [Client + 1]int) {
	for _, v := range verdicts {
		switch waiting := v.of; {
		case waiting.removed:
		case v.Subject != "" && !p.subjects[v.Subject]:
			waiting.sifted, waiting.subject, p.subjects[v.Subject] = true, v.Subject, true
		default:
			repeats++
			key, lane, proposed := p.key(v.Raw), waiting.queue.lane, waiting.proposed
			p.remove(key, waiting)
			moved := &item{Request: waiting.Request, wait: waiting.wait, sifted: true}
			lane.repeats = true
			if p.enqueue(key, lane, moved) {
				p.mark(moved, proposed)
			} else {
				dropped[lane.origin]++
			}
		}
	}
	p.compact()
	return repeats, dropped
}

// ExcuseRepeats starts the repeats' waits again, because a block has had others. The queues take turns, so that is no excuse
// for one that has been at the head of its queue for mostGrace.
func (p *Pool) ExcuseRepeats(now time.Time) {
	for _, q := range p.queues {
		if !q.repeats {
			continue
		}
		first := q.items[0]
		first.firstAt = cmp.Or(first.firstAt, now)
		if now.Sub(first.firstAt) < mostGrace {
			q.excusedAt = Wait{Since: now, Height: p.height}
		}
	}
}

// LatelyDelivered is DeliveredAfter, for only as far back as every other pool remembers too.
func (p *Pool) LatelyDelivered(raw []byte, height uint64) bool { return p.recent[p.key(raw)] > height }
