package throttle

import (
	"math"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// load is what a root has measured of its calls. Rates are by the second, and times are in seconds.
type load struct {
	// quick and slow are rates of decisions. The first follows a load that grows, and the second outlasts a stall.
	quick, slow float64
	// demand is the rate of new calls, with those that clients keep back.
	demand float64
	// tree is how long trees now take, and wires how long the round trips make them.
	tree, wires float64
	// usualRate and usualTree are from when the demand fitted. They rest on taught of such time.
	usualRate, usualTree float64
	taught               time.Duration
}

func (l *load) rate() float64 { return max(l.quick, l.slow) }
func (l *load) surges() bool  { return l.taught > 0 && l.demand > margin*l.usualRate }

// distance returns the time that long wires add to a tree that is timely. One that took no longer than its wires would leave the
// ledgers idle, so they are stretched like any other usual time.
func (l *load) distance() float64 { return stretch * max(l.wires-timelyTree.Seconds(), 0) }

// longestTree returns the most time that anything learnt may allow a tree.
func (l *load) longestTree() float64 { return longestTree*timelyTree.Seconds() + l.distance() }

// far reports whether the wires alone keep deals from being prompt.
func (l *load) far() bool { return l.wires > stretch*timelyTree.Seconds() }

// stuck reports whether trees are so slow that their deals can hardly be on time.
func (l *load) stuck() bool { return l.tree > l.wires+(limits.QueueFor/2).Seconds() }

// unmet returns by how much to lengthen a time, so that the limit goes half of the way from a rate to the demand.
func (l *load) unmet(rate float64) float64 { return math.Sqrt(max(l.demand/max(rate, 1), 1)) }

// measure takes a period, and returns it as slower averages are to count it.
func (l *load) measure(p period, wires float64) period {
	latest := float64(p.decided) / p.length.Seconds()
	p.flows = p.decided > 0 && latest >= l.slow/4
	reach := steady / 2
	if !l.surges() { // An average that is shorter than a tree would follow the crowds that the limit itself has let in.
		reach = max(reach, time.Duration(stretch*l.wires*float64(time.Second)))
	}
	l.quick = p.mean(l.quick, latest, reach)
	l.demand = p.mean(l.demand, float64(p.offered)/p.length.Seconds(), steady/2)
	p.length = min(p.length, 2*Period) // A time with no blocks says little.
	l.slow = p.mean(l.slow, latest, max(2*steady, 3*reach))
	l.tree = p.mean(l.tree, float64(p.undecided)/max(l.rate(), 1), steady)
	switch {
	case l.taught == 0:
		l.wires = wires
	case wires < l.wires || !l.surges(): // Queues lengthen round trips too.
		l.wires = p.mean(l.wires, wires, steady/2)
	}
	return p
}

// learn takes a period as usual if the demand fitted in it. The time of its trees counts only if they were within the limit, and
// only up to longest.
func (l *load) learn(p period, rate, longest float64, held, within bool) {
	level := math.Abs(l.demand-rate) < rate*(margin-1)/2
	if !p.flows || !level && (held || l.demand > margin*rate) {
		return
	}
	l.taught = min(l.taught+p.length, lasting)
	weight := float64(p.length) / float64(l.taught)
	l.usualRate += (l.demand - l.usualRate) * weight
	if within {
		l.usualTree += (min(float64(p.undecided)/max(rate, 1), longest) - l.usualTree) * weight
	}
}
