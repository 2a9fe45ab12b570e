package throttle

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// A new delay makes the undecided calls grow for less than outrunAfter, stalls apart. Over long wires that takes longer,
// so time there counts for less.
const outrunAfter = 2500 * time.Millisecond

// overload decides whether a root is overloaded.
//
// It is once its oldest waiting call can no longer be on time, and calls still come faster than they are decided. A ledger that
// has lost capacity keeps its queue inside itself instead, by the promise. That shows in undecided calls that go on growing, or
// stay late. Over long wires only the second counts, since shedding sooner would make no deal prompt. The overload lasts while
// the demand is more than the root has carried. So a load that fits can never keep one alive.
type overload struct {
	// Calls have had to wait from heldSince until heldAt. longest is the longest wait that has been seen since the last judgement,
	// and waited the same for about the last steady.
	heldSince, heldAt time.Time
	longest, waited   time.Duration
	// unknownAt is when the demand was last more than clients have said.
	unknownAt time.Time
	// signsFor is how long there have been signs of an overload. grownFor is how long the undecided calls have passed their peak.
	signsFor, grownFor time.Duration
	peak               int
	// The overload began at since, unless that is zero. carried is the root's best lasting rate from then on, and least the
	// shortest that its trees have taken since the queue drained.
	since          time.Time
	carried, least float64
}

func (o *overload) overloaded() bool         { return !o.since.IsZero() }
func (o *overload) holds(now time.Time) bool { return now.Sub(o.heldAt) < steady }

// hold notes that some call has had to wait.
func (o *overload) hold(now time.Time, waited time.Duration) {
	if now.Sub(o.heldAt) > 2*steady {
		o.heldSince = now
	}
	o.heldAt, o.longest = now, max(o.longest, waited)
}

// bounce is hold for a client that says nothing of its backlog. That may be of any size, and as old as any.
func (o *overload) bounce(now time.Time) {
	o.hold(now, 0)
	o.hold(now, now.Sub(o.heldSince))
	o.unknownAt = now
}

func (o *overload) begin(now time.Time, l *load) {
	o.since, o.signsFor, o.grownFor, o.carried, o.least = now, steady, 0, l.slow, l.tree
}

// watch takes a period, in which the undecided calls may have been well past the limit.
func (o *overload) watch(now time.Time, p period, l *load, full bool) {
	o.waited, o.longest = max(o.longest, time.Duration(p.mean(float64(o.waited), 0, steady))), 0
	if !p.flows && p.undecided > idleCalls {
		return
	}
	exceeds := func(rate float64) bool { return l.demand > rate || now.Sub(o.unknownAt) < steady }
	held := now.Sub(o.heldAt) < 2*steady
	if o.overloaded() {
		o.carried, o.least = max(o.carried, p.mean(o.carried, l.slow, lasting)), min(o.least, l.tree)
		draining := now.Sub(o.since) < lasting/2
		if draining {
			// The rate at the start may have been a stall's, which says nothing of the capacity.
			o.carried, o.least = max(o.carried, min(l.slow, keptShare*l.demand)), l.tree
		}
		// Lost capacity may have come back unseen, so in the end it is tried again. Over long wires the limit has room to find it.
		retry := now.Sub(o.since) > 3*lasting && !l.surges() && (!l.far() || l.stuck())
		o.signsFor -= p.length
		if draining && full || o.waited >= steady && exceeds(o.carried) && !retry {
			o.signsFor = steady
		} else if o.signsFor <= 0 {
			o.since, o.signsFor = time.Time{}, 0
		}
		return
	}
	stuck := l.stuck() && margin*float64(p.undecided) > float64(o.peak)
	if !full {
		o.grownFor, o.peak = 0, 0
	} else if p.undecided > o.peak || stuck {
		counts := time.Duration(float64(p.length) / (1 + l.distance()))
		o.grownFor, o.peak = o.grownFor+counts, max(o.peak, p.undecided)
	}
	outrun := o.grownFor >= outrunAfter
	if (held && o.late(now, l) || outrun && !l.far()) && exceeds(l.rate()) || outrun && stuck {
		o.signsFor += p.length
	} else {
		o.signsFor = max(o.signsFor-p.length, 0)
	}
	if o.signsFor >= steady {
		o.begin(now, l)
	}
}

// late reports whether calls wait for too long. With twice the demand that can be met, those that come now soon will. At the
// usual demand, a wait behind trees that are stuck is what a stall has left, and the promise may yet work that off.
func (o *overload) late(now time.Time, l *load) bool {
	if l.stuck() && l.taught > 0 && !l.surges() && now.Sub(o.unknownAt) >= steady {
		return false
	}
	return o.waited >= limits.QueueFor || o.waited >= limits.QueueFor/2 && l.demand > 2*max(l.rate(), l.usualRate)
}

// ownTime returns how long trees may take if they have stayed slow through a long overload with no surge. That is then a delay
// which nobody measures, and no queue. If it leaves no deal prompt, the root also reaches for the demand that it has lost.
func (o *overload) ownTime(now time.Time, l *load) float64 {
	switch {
	case now.Sub(o.since) <= lasting || l.surges():
		return 0
	case l.tree > longestTree*timelyTree.Seconds():
		return margin * o.least * min(l.unmet(l.slow), mostPush)
	default:
		return margin * o.least
	}
}
