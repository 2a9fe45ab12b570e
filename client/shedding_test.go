package client

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/validator/throttle"
)

// crowd is a model in which real lanes meet real throttles. Three roots share one bottleneck, and their trees differ in length.
type crowd struct {
	rand  *rand.Rand
	now   time.Time
	roots []*modelRoot
	// offered and capacity are in calls a second.
	offered, capacity float64
	// A hop takes trip, which validators measure, and unseen, which they do not, if nothing queues.
	trip, unseen time.Duration
	// sharpness is 1 if each call in flight slows all the others, and greater if they do so only near the capacity.
	sharpness float64
	patience  time.Duration
	// hops is how far a tree that began with the run would have come.
	hops  float64
	calls uint64
}

type modelRoot struct {
	share, hops float64
	// The first door has the clients.
	doors     []*throttle.Throttle
	lanes     []*lane[*modelCall, *modelCall]
	running   []*modelCall
	undecided map[string]int
	waiting   []*modelCall

	offered, refused, bounced int
	// trees has how long each call took from the door, and waits how long it took to get there.
	trees, waits []time.Duration
}

type modelCall struct {
	ticket
	member          int
	madeAt, takenAt time.Time
	endsAt          float64
}

const (
	modelBlock   = 20 * time.Millisecond
	modelMembers = 10
	usualHops    = 7.3
)

func newCrowd(seed uint64) *crowd {
	c := &crowd{
		rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1000, 0), offered: 10_000, capacity: 16_000,
		trip: 17 * time.Millisecond, unseen: 15 * time.Millisecond, sharpness: 4, patience: DefaultPatience,
		roots: []*modelRoot{{share: 0.5, hops: 8}, {share: 0.32, hops: 5}, {share: 0.18, hops: 9.5}},
	}
	for _, r := range c.roots {
		r.doors, r.undecided = []*throttle.Throttle{throttle.New(), throttle.New()}, map[string]int{}
		for range modelMembers {
			r.lanes = append(r.lanes, newLane[*modelCall, *modelCall](leastCalls))
		}
	}
	return c
}

// run counts afresh.
func (c *crowd) run(length time.Duration) {
	for _, r := range c.roots {
		r.offered, r.refused, r.bounced, r.trees, r.waits = 0, 0, 0, nil, nil
	}
	speed := 1.0
	for end := c.now.Add(length); c.now.Before(end); {
		c.now = c.now.Add(modelBlock)
		judges, running := c.now.Truncate(throttle.Period).Equal(c.now), 0
		if judges {
			speed = 0.7 + 0.6*c.rand.Float64()
		}
		for _, r := range c.roots {
			running += len(r.running)
		}
		work := float64(running) / usualHops / c.capacity
		hop := math.Pow(math.Pow((c.trip+c.unseen).Seconds(), c.sharpness)+math.Pow(work, c.sharpness), 1/c.sharpness)
		c.hops += speed * modelBlock.Seconds() / hop
		for _, r := range c.roots {
			c.offer(r)
			c.block(r, judges)
		}
	}
}

func (c *crowd) offer(r *modelRoot) {
	for range int(c.offered*r.share*modelBlock.Seconds() + c.rand.Float64()) {
		c.calls++
		r.offered++
		call := &modelCall{ticket: ticket{c.now.Add(c.patience), c.calls}, member: c.rand.IntN(modelMembers), madeAt: c.now}
		if l := r.lanes[call.member]; l.isClear(c.now) {
			l.open++
			c.knock(r, call)
		} else {
			l.hold(c.now, call)
		}
	}
	for _, l := range r.lanes {
		for call, ok := l.held.Min(); ok && !call.due.After(c.now); call, ok = l.held.Min() {
			l.held.DeleteMin()
			r.refused++
		}
		for call, ok := l.parked.Min(); ok && l.hasRoom(c.now); call, ok = l.parked.Min() {
			l.unpark(call)
			c.knock(r, call)
		}
		for call, ok := l.next(c.now); ok && l.hasRoom(c.now); call, ok = l.next(c.now) {
			l.held.Delete(call)
			l.open++
			c.knock(r, call)
		}
	}
}

func (call *modelCall) submitter() string { return "0123456789"[call.member:][:1] }

func (c *crowd) knock(r *modelRoot, call *modelCall) {
	if !r.doors[0].HasRoom(c.now, call.submitter()) {
		r.bounced++
		r.lanes[call.member].park(c.now, c.now.Add(2*modelBlock), call)
		return
	}
	r.doors[0].Take(call.submitter())
	call.takenAt, r.waiting = c.now, append(r.waiting, call)
}

func (c *crowd) block(r *modelRoot, judges bool) {
	r.running = slices.DeleteFunc(r.running, func(call *modelCall) bool {
		if call.endsAt > c.hops {
			return false
		}
		r.undecided[call.submitter()]--
		r.lanes[call.member].answered(c.now)
		r.lanes[call.member].open--
		r.trees, r.waits = append(r.trees, c.now.Sub(call.takenAt)), append(r.waits, call.takenAt.Sub(call.madeAt))
		return true
	})
	for _, call := range r.waiting {
		r.undecided[call.submitter()]++
		call.endsAt, r.running = c.hops+r.hops-1+2*c.rand.Float64(), append(r.running, call)
	}
	for i, door := range r.doors {
		door.SetOthersCalm(!r.doors[1-i].Sheds(c.now))
		if r.doors[1-i].Sheds(c.now) {
			door.OtherSheds(c.now)
		}
		door.Count(c.now, len(r.waiting), maps.Clone(r.undecided), nil)
		if judges {
			door.Judge(c.now, throttle.Conditions{Distance: 34 * c.trip, Wires: 9 * c.trip})
		}
	}
	r.waiting = nil
}

func (c *crowd) stall(length time.Duration) {
	unseen := c.unseen
	c.unseen = time.Hour
	c.run(length)
	c.unseen = unseen
}

// changeLeaders stalls every tree, and moves the clients.
func (c *crowd) changeLeaders(stall time.Duration) {
	c.stall(stall)
	for _, r := range c.roots {
		slices.Reverse(r.doors)
		r.doors[0].NewLeader()
	}
}

func (c *crowd) loseSite() {
	c.run(15 * time.Second)
	c.changeLeaders(1500 * time.Millisecond)
	c.trip = 90 * time.Millisecond
}

func percentile(times []time.Duration, percent int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)*percent/100]
}

func (r *modelRoot) String() string {
	return fmt.Sprintf("[%3d%% decided, %5d bounced, p95 %5v, waited %5v]", 100*len(r.trees)/r.offered, r.bounced,
		percentile(r.trees, 95), percentile(r.waits, 50))
}

// expect runs on, and checks that the bottleneck is used, that no root is starved, and that what is taken is on time.
func (c *crowd) expect(t *testing.T, longestTree time.Duration) {
	t.Helper()
	const length = 15 * time.Second
	c.run(length)
	decided := 0
	for _, r := range c.roots {
		decided += len(r.trees)
		fair := r.share * c.capacity * length.Seconds()
		if float64(len(r.trees)) < fair/2 || percentile(r.trees, 95) > longestTree || percentile(r.waits, 50) > time.Second {
			t.Errorf("the root with %v hops: %v", r.hops, r)
		}
	}
	if rate := float64(decided) / length.Seconds(); rate < 0.85*c.capacity {
		t.Errorf("%.0f calls a second were decided, of %.0f", rate, c.capacity)
	}
	t.Log(decided/int(length.Seconds()), c.roots)
}

func (c *crowd) expectNoBounces(t *testing.T, length time.Duration) {
	t.Helper()
	c.run(length)
	if slices.ContainsFunc(c.roots, func(r *modelRoot) bool { return r.bounced+r.refused > 0 }) {
		t.Errorf("calls were held back with capacity to spare: %v", c.roots)
	}
}

func withCrowds(t *testing.T, test func(*testing.T, *crowd)) {
	t.Parallel()
	for seed := range uint64(*crowds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, newCrowd(seed)) })
	}
}

var crowds = flag.Int("crowds", 2, "how many seeds the model of shedding is run with")

func TestASiteThatTakesCapacityWithItLeavesTheRestOnTime(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		trip, capacity := c.trip, c.capacity
		c.loseSite()
		c.capacity = 8500
		c.run(20 * time.Second)
		c.changeLeaders(time.Second)
		c.run(5 * time.Second)
		c.expect(t, 3*time.Second)
		c.trip, c.capacity = trip, capacity
		c.run(15 * time.Second)
		c.expectNoBounces(t, 5*time.Second)
	})
}

func TestALittleTooLittleCapacityIsNotLearntAsUsual(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.run(15 * time.Second)
		c.capacity, c.patience = 9300, 0
		c.run(30 * time.Second)
		c.expect(t, time.Second)
	})
}

func TestWhatIsTakenJustAfterCapacityFallsIsOnTime(t *testing.T) {
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.run(15 * time.Second)
		c.capacity = 5000
		c.run(5 * time.Second)
		var verdict error
		if slices.ContainsFunc(c.roots, func(r *modelRoot) bool { return percentile(r.trees, 95) > time.Second }) {
			verdict = fmt.Errorf("calls are late: %v", c.roots)
		}
		knownbug.Expect(t, verdict, "calls are late")
	})
}

func TestASiteThatOnlyAddsDistanceCostsNoCall(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.loseSite()
		c.capacity = 13_000
		c.expectNoBounces(t, 30*time.Second)
	})
}

func TestSheddingEndsThoughADelayThatNobodyMeasuresStays(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.run(15 * time.Second)
		c.changeLeaders(5 * time.Second)
		c.unseen = 150 * time.Millisecond
		c.run(30 * time.Second)
		c.expectNoBounces(t, 10*time.Second)
	})
}

// stumble runs on with a slow moment at the start of every round, and returns how many calls were held back.
func (c *crowd) stumble(rounds int) (heldBack int) {
	const round, moment = 2500 * time.Millisecond, 240 * time.Millisecond
	count := func() {
		for _, r := range c.roots {
			heldBack += r.bounced + r.refused
		}
	}
	for range rounds {
		c.stall(moment)
		count()
		c.run(round - moment)
		count()
	}
	return heldBack
}

func TestSlowMomentsDoNotKeepSheddingAlive(t *testing.T) {
	t.Parallel()
	for name, overload := range map[string]func(*crowd){
		"a surge":       func(c *crowd) { c.offered *= 5 },
		"lost capacity": func(c *crowd) { c.capacity /= 3 },
	} {
		t.Run(name, func(t *testing.T) {
			withCrowds(t, func(t *testing.T, c *crowd) {
				const offered, capacity = 3000, 7000
				c.offered, c.capacity, c.patience, c.trip, c.unseen = offered, capacity, 0, 0, 24*time.Millisecond
				before := c.stumble(6)
				overload(c)
				during := c.stumble(10)
				c.offered, c.capacity = offered, capacity
				c.stumble(2)
				if after := c.stumble(4); before > 0 || during == 0 || after > 0 {
					t.Errorf("%d calls were held back before the overload, %d during it, and %d from 5 s after it", before, during, after)
				}
			})
		})
	}
}

func TestOnlyABacklogThatGrowsIsSentNewestFirst(t *testing.T) {
	for _, extra := range []int{0, 2} {
		l, now := newLane[*modelCall, *modelCall](leastCalls), time.Unix(1000, 0)
		var newest *modelCall
		add := func(count int) {
			for range count {
				now = now.Add(1)
				newest = &modelCall{ticket: ticket{due: now.Add(DefaultPatience)}}
				l.hold(now, newest)
			}
		}
		for tick := range 300 {
			now = now.Add(modelBlock)
			for range 10 {
				l.answered(now)
				l.held.DeleteMin()
			}
			if tick == 100 {
				add(500)
			} else if tick > 100 {
				add(10 + extra)
			}
		}
		if next, _ := l.next(now); (next == newest) != (extra > 0) {
			t.Errorf("with %d more calls than answers in each block, the newest goes first: %t", extra, next == newest)
		}
	}
}
