package throttle

import (
	"math"
	"time"
)

const (
	// timelyTree is how long trees take to be decided while load is being shed, unless the wires take longer. Sending a call and
	// applying its commit take as long again, so nearly all are applied within a second.
	timelyTree = 320 * time.Millisecond
	// slack is how much longer trees may take before shedding begins.
	slack = 600 * time.Millisecond
	// Shedding ends once the calls that came within sheddingLasts of the last refusal have been decided.
	// Clients that have been refused for long hold back for a while unasked, so after a drain that is drainedLasts.
	sheddingLasts, drainedLasts = 1500 * time.Millisecond, 6 * time.Second
	// A validator with no clients takes another to have begun shedding when the ledger nearly reaches both its limit and its
	// promise, and to go on for as long as it nearly fills the limit.
	nearly = 0.65

	// The promised rate is promiseMargin times the rate that has been fitting. A second's worth of it can be saved up, and it is
	// good until longestStall's worth of decisions are outstanding.
	promiseMargin = 1.25
	longestStall  = 5 * time.Second
	// Clients send their calls again once trees have waited stallAfter for a block, and the promise is not spent on those.
	stallAfter = 600 * time.Millisecond
	// A load fits while the undecided calls grow by less than levelGrowth of the rate.
	levelGrowth = 0.1
	// A promise that is not used fades by promiseFade each period.
	promiseFade = 0.99
	// The queue is drained once load has been shed for promiseLasts. Meanwhile the promise is leastPromise of the best rate.
	promiseLasts = 5 * time.Second
	leastPromise = 0.5
	// It is drained again if, for drainAgainAfter, trees have stayed late or the rate has been under keptRate of the best.
	drainAgainAfter = 10 * time.Second
	keptRate        = 0.7
	// A period with under this share of the usual decisions is part of a stall, which says nothing of the capacity.
	stalled = 0.25
	// A drain goes on while trees come to take under drained of the time that they took a tree earlier.
	drained = 0.93
	// After it, the promise is good while trees take up to headroom times as long as they did at best.
	headroom = 1.1
	// While trees are quicker than they need be, it is good for ever more calls, up to mostLeeway times the limit.
	mostLeeway = 3
	// The usual time of a tree rises by only this share of the difference in each period, so a load that creeps up teaches
	// little.
	usualRise = 0.01
	// longMemory is the weight of the past in the long average of the rate.
	longMemory = 0.96

	// A ledger that has had time to spare must take a burst before it knows its own rate. So it takes at least leastBurst calls,
	// or one for each placesPerBurst trees that its governance has made room for, and twice as many more for each second of
	// distance.
	leastBurst     = 2500
	placesPerBurst = 23
	// A ledger whose machines have been busy for settledAfter, with a level load of over idleCalls, is sure to take only
	// busyBurst.
	busyBurst = 192
	idleCalls = 16
	// The room that governance has made stops counting once trees have taken over slowTree of their time for settledAfter.
	slowTree = 0.75
)

// ceiling bounds the undecided calls of all submitters together.
//
// By Little's law, trees take a given time if the ledger has as many undecided as it decides in that time, wherever the
// bottleneck is. So the limit is the rate of decisions multiplied by a time. That time has slack until a call is refused, so
// that a load which levels off is left alone. From then on load is being shed, and the time is short enough for the calls that
// are taken to be on time.
//
// Trees also become slow for reasons that refusals would not cure, such as a change of leader, a lost site or a slow disk on
// another ledger. What tells those from overload is that no more calls are coming than before. So calls that come within the
// rate that has been fitting are taken past the limit.
//
// That promise is wrong if the ledger has lost capacity, which shows in trees that go on becoming slower (see climb). The ledger
// then takes half of what it can until they stop becoming quicker. That drains the queue, and shows how long trees take without
// one. From then on, the promise is good only while they take little longer than that.
type ceiling struct {
	limit float64
	// The quick average of the rate of decisions follows a load that grows, and the slow one outlasts a stall. The
	// long one outlasts several trees, however slow.
	quickRate, slowRate, longRate float64
	// undecided is as of the last judgement, and growth is by how many a second it has lately grown.
	undecided, growth        float64
	refusedAt, sheddingUntil time.Time
	// shedFor is how long the present shedding has lasted, stalls apart.
	shedFor time.Duration
	// behind is a peak of the lag, which dips whenever a crowd of calls has just been decided.
	lag    lag
	behind time.Duration
	climb  climb
	drain  drain
	// usualTree is how many seconds trees take while the load fits.
	// taught counts the periods that it rests on.
	usualTree, taught float64

	// promised is a rate, saved is how many calls it now allows, and utmost is how many may be in flight even so.
	promised, saved, utmost float64
	savedAt                 time.Time
	// bestRate is the highest since shedding began, or since the last drain.
	bestRate float64

	// busyFor grows while the machines are busy, and slowFor while trees are slow. Otherwise each shrinks as fast.
	busyFor, slowFor time.Duration
}

// pass saves up the promise until a time.
func (c *ceiling) pass(now time.Time) {
	rate, most := c.promised, c.promised
	if c.drain.lasts(now) {
		rate = leastPromise * c.bestRate
		most = rate * Period.Seconds()
	}
	c.saved, c.savedAt = min(c.saved+rate*now.Sub(c.savedAt).Seconds(), most+1), now
}

func (c *ceiling) spend(calls int) { c.saved = max(c.saved-float64(calls), 0) }

// owes reports whether one more call is within the promise.
func (c *ceiling) owes(undecided int) bool { return c.saved >= 1 && float64(undecided) < c.utmost }

func (c *ceiling) sheds(now time.Time) bool { return now.Before(c.sheddingUntil) }

func (c *ceiling) shed(now time.Time) {
	if !c.sheds(now) {
		c.shedFor, c.bestRate = 0, c.slowRate
	}
	c.refusedAt = now
	c.prolong()
}

func (c *ceiling) eased(now time.Time) bool { return now.Sub(c.refusedAt) > sheddingLasts+c.behind }

func (c *ceiling) prolong() {
	c.sheddingUntil = c.refusedAt.Add(sheddingLasts + c.behind)
	if c.drain.begun() {
		c.sheddingUntil = c.refusedAt.Add(drainedLasts + c.behind)
	}
}

// watch is for a validator with no clients. Clients that leave one which is shedding load must gain nothing by it.
func (c *ceiling) watch(now time.Time, undecided int, told bool) {
	if float64(undecided) > nearly*c.limit && (told || c.sheds(now) || c.climb.outrun() || c.saved <= (1-nearly)*c.promised) {
		c.shed(now)
	}
}

// renew makes room for the calls that clients send again when they lose their validator.
func (c *ceiling) renew() {
	if !c.sheds(c.savedAt) {
		c.saved = max(c.saved, c.promised)
	}
}

// period is what happened between two judgements.
type period struct {
	length             time.Duration
	decided, undecided int
}

func (c *ceiling) judge(now time.Time, p period, around Conditions) {
	periods, rate := float64(p.length)/float64(Period), float64(p.decided)/p.length.Seconds()
	c.quickRate = rate + (c.quickRate-rate)*math.Pow(memory, periods)
	c.slowRate = rate + (c.slowRate-rate)*math.Pow(peakFade, min(periods, 2)) // A time with no blocks says little.
	c.longRate = rate + (c.longRate-rate)*math.Pow(longMemory, min(periods, 2))
	rate = max(c.quickRate, c.slowRate)
	if c.sheds(now) { // A limit that followed each crowd of decisions would let in a larger crowd.
		rate = (rate + c.slowRate) / 2
	}

	undecided := float64(p.undecided)
	growth := (undecided - c.undecided) / p.length.Seconds()
	c.growth, c.undecided = growth+(c.growth-growth)*math.Pow(memory, periods), undecided
	timely := max(timelyTree, around.Wires)
	lag := c.lag.follow(now, p)
	c.behind = max(lag, time.Duration(float64(c.behind)*math.Pow(peakFade, periods)))
	flowed := min(p.length, 2*Period)
	if float64(p.decided) < stalled*c.slowRate*p.length.Seconds() || p.decided == 0 {
		flowed = 0
	}
	c.climb.follow(flowed, lag, timely+slack, c.unexplained(timely))
	if c.sheds(now.Add(-p.length)) {
		c.prolong()
	}
	tree, level := timely.Seconds(), c.growth < levelGrowth*rate
	switch {
	case c.sheds(now):
		tree = c.cut(now, flowed, lag, timely)
		c.drain.ease(flowed, lag.Seconds(), tree)
	case c.climb.outrun():
		c.drain, tree = drain{}, tree+slack.Seconds()
	default:
		c.drain, tree = drain{}, max(tree, promiseMargin*c.usualTree, around.Distance.Seconds())+slack.Seconds()
		if level {
			c.learn(now, periods, undecided/max(rate, 1))
		}
	}
	settled := settledAfter + 2*around.Distance
	if busy := around.Busy && undecided > idleCalls; !busy || level { // Until a load has levelled off, its rate is not known.
		c.busyFor = persist(c.busyFor, p.length, settled, busy)
	}
	c.slowFor = persist(c.slowFor, p.length, settled, undecided > max(slowTree*rate*tree, leastCalls))
	burst, far := c.burst(around.Places, settled), 1+2*around.Distance.Seconds()
	c.utmost = max(rate*(longestStall+around.Distance).Seconds(), leastBurst)
	switch {
	case c.drain.lasts(now):
		burst = busyBurst
	case c.drain.begun():
		// By the present rate alone, the root with the least to spare would lose all of its rate to the others.
		owed := math.Sqrt(max(rate, c.longRate) * min(c.promised, promiseMargin*c.bestRate))
		if c.eased(now) { // The load may fit again, and one slow moment must not say otherwise.
			owed *= 1.5
		}
		burst, c.utmost = busyBurst, max(headroom*c.drain.least.Seconds()*owed, c.drain.leeway*rate*tree)
	case c.climb.outrun():
		burst, c.utmost = min(burst*far, leastBurst), 0
	case c.sheds(now) && c.shedFor > time.Second+2*around.Distance: // By now the rate is known.
		burst = busyBurst * far
	default:
		burst *= far
	}
	c.limit = max(rate*tree, burst)
}

// unexplained is the lag past which there must be a queue.
func (c *ceiling) unexplained(timely time.Duration) time.Duration {
	return max(timely, time.Duration(c.usualTree*float64(time.Second))) + longestUnseen
}

// learn takes a time in which the load has fitted, and how many seconds its trees take.
func (c *ceiling) learn(now time.Time, periods, tree float64) {
	fitting := promiseMargin * (c.slowRate + c.quickRate) / 2
	if now.Sub(c.refusedAt) < drainedLasts+c.behind { // It may be level only because clients are holding back.
		fitting = min(fitting, c.promised)
	}
	c.promised = max(fitting, c.promised*math.Pow(promiseFade, periods))
	if c.undecided <= idleCalls {
		return
	}
	c.taught++
	kept := 1 - max(usualRise, 1/c.taught)
	if tree < c.usualTree {
		kept = min(kept, peakFade)
	}
	c.usualTree = tree + (c.usualTree-tree)*math.Pow(kept, periods)
}

// cut takes a time in which load is being shed, and returns how many seconds trees may take.
func (c *ceiling) cut(now time.Time, flowed, lag, timely time.Duration) float64 {
	// A crowd of trees that end together passes for a rate that the ledger cannot keep up, and half of that would drain nothing.
	c.shedFor, c.bestRate = c.shedFor+flowed, max(c.bestRate, min(c.slowRate, c.longRate))
	c.promised = max(c.promised, leastPromise*c.bestRate)
	due := c.climb.outrun() || c.shedFor > promiseLasts
	if c.drain.begun() && !c.drain.lasts(now) {
		doubted := c.drain.least > timely+slack && c.drain.helped() || c.behind > c.unexplained(timely) ||
			c.slowRate < keptRate*c.bestRate
		c.drain.doubtedFor = persist(c.drain.doubtedFor, flowed, drainAgainAfter, doubted && !c.eased(now))
	}
	if c.drain.begun() {
		due = c.drain.doubtedFor > drainAgainAfter
	}
	if due && now.Sub(c.refusedAt) < 2*Period { // A load that has eased is left alone.
		c.drain, c.bestRate = newDrain(now, c.behind), c.slowRate
	}
	if c.drain.begun() {
		c.drain.follow(now, c.behind)
		// A load that was on time before must fit again, but one that was late may have had a queue.
		c.climb, c.usualTree = climb{}, min(c.usualTree, max(c.drain.least, timely+slack/4).Seconds())
	}
	if c.drain.lasts(now) && lag < timely && c.undecided < c.slowRate*timely.Seconds() { // There is nothing left to drain.
		c.drain.until, c.drain.least, c.saved = now, min(c.drain.least, timely), c.promised
	}
	if c.drain.lasts(now) { // What was taken for usual may have been a queue.
		return timely.Seconds()
	}
	return max(timely.Seconds(), promiseMargin*c.usualTree)
}

// drain finds how long trees take with no queue. The zero value has not begun.
type drain struct {
	until time.Time
	// first is the lag when it began, least the lowest since, and mark the lag when it was last drawn out.
	first, least, mark time.Duration
	// doubtedFor grows while least seems to be wrong.
	doubtedFor time.Duration
	leeway     float64
}

func newDrain(now time.Time, lag time.Duration) drain {
	return drain{until: now.Add(2*lag + Period), first: lag, least: lag, mark: lag}
}

func (d *drain) begun() bool              { return !d.until.IsZero() }
func (d *drain) lasts(now time.Time) bool { return now.Before(d.until) }

// helped reports whether much of the lag was a queue.
func (d *drain) helped() bool { return d.least < d.first*2/3 }

func (d *drain) follow(now time.Time, lag time.Duration) {
	if !d.lasts(now) { // The quickest moment of a long time is quicker than trees can be kept.
		d.least = min(d.least, lag*6/5)
		return
	}
	d.least = min(d.least, lag)
	if lag.Seconds() < drained*d.mark.Seconds() {
		d.until, d.mark = now.Add(lag+2*Period), lag
	}
}

// ease takes how many seconds trees take, and how many they may. The limit follows the rate, so it stays just above a load that
// has come to fit again. Each slow moment would then refuse some calls, and so keep the shedding alive.
func (d *drain) ease(passed time.Duration, lag, tree float64) {
	d.leeway = min(max(d.leeway*math.Pow(tree/max(lag, tree/2), passed.Seconds()/(2*tree)), 1), mostLeeway)
}

// burst is how many calls are taken whatever the rate has been. A ledger that went on allowing for a rate which it cannot reach
// would stay overloaded.
func (c *ceiling) burst(places int, settled time.Duration) float64 {
	switch {
	case c.busyFor > settled:
		return busyBurst
	case c.slowFor > settled:
		return leastBurst
	}
	return max(leastBurst, float64(places)/placesPerBurst)
}

// persist adds some time to how long a condition has held, or takes it away. One stall says little.
func persist(held, passed, settled time.Duration, holds bool) time.Duration {
	if holds {
		return min(held+min(passed, settled/3), 2*settled)
	}
	return held - min(passed, held)
}
