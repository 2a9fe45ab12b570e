package throttle

import (
	"math"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	// timelyTree is how long trees take to be decided in an overload, if the wires allow. Sending a call and applying its commit
	// take as long again, so nearly all are applied within a second. Nothing learnt makes it over longestTree times that.
	timelyTree, longestTree = 320 * time.Millisecond, 3
	// Before an overload, trees may take stretch times their usual time. They get hurry more of that as waits grow to
	// limits.QueueFor, and more for the demand that is not met, up to mostPush times in all.
	stretch, hurry, mostPush = 2, 0.5, 1.75
	// In an overload, a root is sure to keep this share of the rate that it carried before.
	keptShare = 0.6
	// margin is how much faster than usual calls may come, and how much longer than usual their trees may take.
	margin = 1.25
	// A state must last for steady to be believed, and is over once nothing has shown it for as long. The quick and the slow
	// averages reach back for half and for twice that time, and what is usual for lasting.
	steady, lasting = time.Second, 10 * time.Second

	// A ledger with time to spare does not know how much it could carry. So it takes coldCalls, or one for each placesPerCold trees
	// that its governance has made room for. Any ledger takes leastBurst, and one with only idleCalls has no load to learn from.
	coldCalls, placesPerCold = 2500, 23
	leastBurst, idleCalls    = 192, 16
)

// ceiling bounds the undecided calls of all submitters together. The calls that do not fit wait in their clients, where they hold
// no lock and can be refused at no cost.
//
// By Little's law, trees take a given time if the ledger has as many undecided as it decides in that time, wherever the
// bottleneck is. So the limit is the rate of decisions multiplied by a time. While the oldest waiting call can still be on time,
// that time is generous, since larger blocks carry more. Once it cannot, and more calls come than are decided, the root is
// overloaded (overload.go), and the time is short enough for the calls that are taken to be prompt.
//
// Roots that share a ledger cannot see each other's backlogs, but a queue there slows the trees of all. So each allows itself a
// time that grows with its own backlog, and the one whose calls wait least is the first to yield.
//
// Trees also become slow for reasons that holding calls back would not cure, such as a change of leader, a lost site or a slow
// disk on another ledger. So calls that come at the usual rate are promised room past the limit.
type ceiling struct {
	load
	overload
	// Calls that come at the promised rate may pass limit, up to utmost.
	limit, utmost, promised float64
	// saved is how many calls the promise allows as of savedAt, and paced how many may begin together.
	saved, paced       float64
	savedAt, countedAt time.Time
	// floor is the least that the limit is outside an overload. settled is from 0 to 1, and says how far it has come down.
	floor, settled float64
	// queued is set once more calls than usual have made trees slow, for as long as they come.
	queued bool
}

// pass saves up until a time. What falls due while there are no blocks is kept for when they come again.
func (c *ceiling) pass(now time.Time) {
	save := func(saved *float64, rate float64, most time.Duration) {
		*saved = max(*saved, min(*saved+rate*now.Sub(c.savedAt).Seconds(), rate*most.Seconds()))
	}
	stall := now.Sub(c.countedAt)
	save(&c.saved, c.promised, steady+min(stall, limits.QueueFor))
	save(&c.paced, max(c.pace(), leastBurst/Period.Seconds()), min(max(stall, Period), steady))
	c.savedAt = now
}

// pace returns how fast room is given out while calls wait.
func (c *ceiling) pace() float64 {
	switch {
	case !c.overloaded():
		return 2 * max(c.rate(), c.usualRate)
	case c.far(): // A crowd would last as long as these trees, which is long enough to swing the rate and the limit with it.
		return max(margin*c.limit/max(c.tree, c.wires), c.promised)
	default:
		return 2 * max(c.slow, c.usualRate)
	}
}

func (c *ceiling) spend(calls int) {
	c.saved, c.paced = max(c.saved-float64(calls), 0), max(c.paced-float64(calls), 0)
}

// promises returns how many calls may be undecided by the promise, if so many are now.
func (c *ceiling) promises(undecided int) float64 { return min(float64(undecided)+c.saved, c.utmost) }

// most returns how many calls may be undecided, if so many are now. While some wait, the room is given out at a pace. Calls that
// began together would otherwise travel in one crowd, end together, and make room for the next.
func (c *ceiling) most(now time.Time, undecided int) float64 {
	most := max(c.limit, c.promises(undecided))
	if c.holds(now) {
		return min(most, float64(undecided)+c.paced)
	}
	return most
}

func (c *ceiling) judge(now time.Time, p period, around Conditions) {
	p = c.measure(p, around.Wires.Seconds())
	c.watch(now, p, &c.load, !p.lone && float64(p.undecided) > margin*max(c.limit, c.promised*timelyTree.Seconds()))
	rate := c.rate()
	if c.holds(now) || c.overloaded() { // A limit that followed each crowd of decisions would let in a larger crowd.
		rate = (rate + c.slow) / 2
	}
	prompt, distance := timelyTree.Seconds(), c.distance()
	timely, longest := prompt+distance, c.longestTree()
	tree := longest
	if c.usualTree > 0 {
		tree = min(max(timely, stretch*c.usualTree), longest)
	}
	c.settle(p, around)
	// The floor is the same for every root, so it would give the small ones all that they ask of a ledger that they share.
	c.queued = (c.surges() || c.holds(now) && now.Sub(c.heldSince) > steady) && (c.queued || float64(p.undecided) > rate*tree)
	if c.queued {
		c.floor = min(c.floor, max(c.demand*tree, leastBurst))
	}
	push := min((1+hurry*min(c.waited.Seconds()/limits.QueueFor.Seconds(), 1))*c.unmet(rate), mostPush)
	if c.overloaded() {
		tree = max(prompt+distance*push/margin, min(margin*c.usualTree, longest), c.ownTime(now, &c.load))
		c.limit, c.promised = max(rate*tree, leastBurst), keptShare*c.carried
		c.utmost, c.saved = c.promised*(timely+prompt), min(c.saved, c.promised*Period.Seconds())
		return
	}
	if now.Sub(c.unknownAt) > steady {
		c.learn(p, rate, longest, c.holds(now), float64(p.undecided) < c.limit)
	}
	if c.waited < 2*limits.QueueFor {
		tree = min(tree*push, margin*longest)
	} else { // The oldest are past hurrying, and must not make the newest late.
		tree /= margin
	}
	c.limit, c.promised = max(rate*tree, c.floor), margin*c.usualRate
	c.utmost = c.usualRate * (limits.QueueFor + 2*around.Wires).Seconds()
}

// settle moves the floor. Machines that are busy at their present rate have shown roughly what they can carry.
func (c *ceiling) settle(p period, around Conditions) {
	goal, far := 0.0, 1+4*c.wires // A distant ledger has more calls in flight before it knows its rate.
	if c.overloaded() || around.Busy && c.taught > 0 {
		goal = 1
	}
	c.settled = p.mean(c.settled, goal, time.Duration(far*float64(2*steady)))
	if c.demand < idleCalls && p.undecided <= idleCalls {
		c.settled = 0
	}
	cold := max(coldCalls, float64(around.Places)/placesPerCold)
	c.floor = far * (cold + (leastBurst-cold)*c.settled)
}

// period is what happened between two judgements.
type period struct {
	length time.Duration
	// offered counts the new calls, with those that were kept back.
	offered, decided, undecided int
	// flows is unset in a stall, which says nothing of the capacity.
	flows bool
	// lone is set if the calls are those of one submitter, which makes nobody else wait.
	lone bool
}

// mean moves an average that reaches back over some time by the period's value.
func (p period) mean(average, value float64, over time.Duration) float64 {
	return value + (average-value)*math.Exp(-float64(p.length)/float64(over))
}
