package client

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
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
	// surge is how many more calls a second the first surgers members offer.
	surge float64
	// ignoring has the members whose clients neither keep to their allowances nor back off.
	ignoring int
	// A member's trees wait for so long at no cost to the machines, or are shorter by this share.
	waits   [modelMembers]time.Duration
	shorter [modelMembers]float64
	// hops is how far a tree that began with the run would have come.
	hops  float64
	calls uint64
	busy  bool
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
	// deals has how long calls took from when they were made until they were applied: for the surgers, and for the others.
	deals    [2][]time.Duration
	byMember [modelMembers]int
}

type modelCall struct {
	ticket
	member  int
	takenAt time.Time
	endsAt  float64
}

const (
	modelBlock   = 20 * time.Millisecond
	modelMembers = 10
	surgers      = 4
	// A deal takes this many times as long as its decision.
	applyFactor = 1.3
	usualHops   = 7.3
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
		r.deals, r.byMember = [2][]time.Duration{}, [modelMembers]int{}
	}
	speed := 1.0
	for end := c.now.Add(length); c.now.Before(end); {
		c.now = c.now.Add(modelBlock)
		judges, running := c.now.Truncate(throttle.Period).Equal(c.now), 0
		if judges {
			speed = 0.7 + 0.6*c.rand.Float64()
		}
		for _, r := range c.roots {
			for _, call := range r.running {
				if c.now.Sub(call.takenAt) > c.waits[call.member] {
					running++
				}
			}
		}
		work := float64(running) / usualHops / c.capacity
		hop := math.Pow(math.Pow((c.trip+c.unseen).Seconds(), c.sharpness)+math.Pow(work, c.sharpness), 1/c.sharpness)
		c.busy = work > (c.trip+c.unseen).Seconds()/2
		c.hops += speed * modelBlock.Seconds() / hop
		for _, r := range c.roots {
			c.offer(r)
			c.block(r, judges)
		}
	}
}

func (c *crowd) offer(r *modelRoot) {
	for range int((c.offered+c.surge)*r.share*modelBlock.Seconds() + c.rand.Float64()) {
		member := c.rand.IntN(modelMembers)
		if c.rand.Float64()*(c.offered+c.surge) < c.surge {
			member = c.rand.IntN(surgers)
		}
		c.calls++
		r.offered++
		l := r.lanes[member]
		l.kept++
		call := &modelCall{ticket: ticket{c.now.Add(cmp.Or(c.patience, l.queueFor(c.now))), c.calls, c.now}, member: member}
		switch {
		case l.isClear(c.now) || member < c.ignoring:
			l.open++
			c.knock(r, call)
		case c.patience == 0:
			l.held.ReplaceOrInsert(call)
		default:
			l.hold(c.now, call)
		}
	}
	for _, l := range r.lanes {
		lapses := func(call *modelCall) bool { return !call.due.After(c.now) || c.patience == 0 && l.swamped(c.now) }
		for call, ok := l.held.Min(); ok && lapses(call); call, ok = l.held.Min() {
			lapsed := []*modelCall{call}
			if c.patience == 0 {
				lapsed = l.shed(c.now, call, func(*modelCall) bool { return true })
			}
			for _, call := range lapsed {
				l.held.Delete(call)
				r.refused++
			}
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
	for member, l := range r.lanes {
		if waited := l.waited(c.now); waited > 0 {
			r.doors[0].Report(c.now, throttle.Backlog{Submitter: (&modelCall{member: member}).submitter(), Waited: waited, Kept: l.kept})
		}
		l.kept = 0
	}
}

func (call *modelCall) submitter() string { return "0123456789"[call.member:][:1] }

func (c *crowd) knock(r *modelRoot, call *modelCall) {
	if call.member < c.ignoring && !r.doors[0].HasRoom(c.now, call.submitter()) {
		r.lanes[call.member].open--
		return
	}
	if !r.doors[0].HasRoomHeeded(c.now, call.submitter()) {
		r.bounced++
		r.lanes[call.member].park(c.now, c.now.Add(2*modelBlock), call)
		return
	}
	r.doors[0].Take(call.submitter())
	r.lanes[call.member].kept--
	call.takenAt, r.waiting = c.now, append(r.waiting, call)
}

func (c *crowd) block(r *modelRoot, judges bool) {
	r.running = slices.DeleteFunc(r.running, func(call *modelCall) bool {
		if waits := c.waits[call.member]; waits > 0 && c.now.Sub(call.takenAt) <= waits {
			call.endsAt = c.hops + r.hops
		}
		if call.endsAt > c.hops {
			return false
		}
		r.undecided[call.submitter()]--
		r.lanes[call.member].answered(c.now)
		r.lanes[call.member].open--
		r.trees, r.waits = append(r.trees, c.now.Sub(call.takenAt)), append(r.waits, call.takenAt.Sub(call.since))
		deal := call.takenAt.Sub(call.since) + time.Duration(applyFactor*float64(c.now.Sub(call.takenAt)))
		group := min(call.member/surgers, 1)
		r.deals[group] = append(r.deals[group], deal)
		r.byMember[call.member]++
		return true
	})
	for _, call := range r.waiting {
		r.undecided[call.submitter()]++
		call.endsAt, r.running = c.hops+r.hops*(1-c.shorter[call.member])-1+2*c.rand.Float64(), append(r.running, call)
		for _, door := range r.doors {
			door.Begun(call.submitter())
		}
	}
	for i, door := range r.doors {
		door.Hear(c.now, r.doors[1-i].Pressure(c.now))
		door.Count(c.now, len(r.waiting), maps.Clone(r.undecided), nil)
		if judges {
			door.Judge(c.now, throttle.Conditions{Wires: 9 * c.trip, Busy: c.busy})
		}
	}
	for member, l := range r.lanes {
		l.allow(r.doors[0].Allowance().Of((&modelCall{member: member}).submitter()))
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
func (c *crowd) expect(t *testing.T, longestTree, usualWait time.Duration) {
	t.Helper()
	const length = 15 * time.Second
	c.run(length)
	decided := 0
	for _, r := range c.roots {
		decided += len(r.trees)
		fair := r.share * c.capacity * length.Seconds()
		if float64(len(r.trees)) < fair/2 || percentile(r.trees, 95) > longestTree || percentile(r.waits, 50) > usualWait {
			t.Errorf("the root with %v hops: %v", r.hops, r)
		}
	}
	if rate := float64(decided) / length.Seconds(); rate < 0.85*c.capacity {
		t.Errorf("%.0f calls a second were decided, of %.0f", rate, c.capacity)
	}
	t.Log(decided/int(length.Seconds()), c.roots)
}

// expectLate marks a limit that the last run should have met as well, and is known to miss.
func (c *crowd) expectLate(t *testing.T, what string, late func(*modelRoot) bool) {
	t.Helper()
	var verdict error
	if slices.ContainsFunc(c.roots, late) {
		verdict = fmt.Errorf("%s: %v", what, c.roots)
	}
	knownbug.Expect(t, verdict, what)
}

func hasSlowTrees(r *modelRoot) bool { return percentile(r.trees, 95) > time.Second }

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

// deals returns a percentile, in thousandths, of the deals of some groups of members.
func (c *crowd) deals(thousandths int, groups ...int) time.Duration {
	var all []time.Duration
	for _, r := range c.roots {
		for _, group := range groups {
			all = append(all, r.deals[group]...)
		}
	}
	slices.Sort(all)
	return all[len(all)*thousandths/1000]
}

func (c *crowd) count(of func(*modelRoot) int) (sum int) {
	for _, r := range c.roots {
		sum += of(r)
	}
	return sum
}

func (c *crowd) refused() int { return c.count(func(r *modelRoot) int { return r.refused }) }

func TestAJumpByFourMembersWaitsInTheirOwnClients(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.offered, c.capacity = 5000, 18_000
		c.run(10 * time.Second)
		c.surge = 15_000
		for _, length := range []time.Duration{10 * time.Second, 6 * time.Second} {
			c.run(length)
			bounced, offered := c.count(func(r *modelRoot) int { return r.bounced }), c.count(func(r *modelRoot) int { return r.offered })
			if all, others := c.deals(999, 0, 1), c.deals(990, 1); c.refused() > 0 || all > 5*time.Second ||
				others > 1500*time.Millisecond || bounced > offered/50 {
				t.Errorf("%d were refused and %d bounced; 99.9%% took %v, and the others' p99 was %v", c.refused(), bounced, all, others)
			}
			c.surge = 0
		}
		if c.run(2 * time.Second); c.deals(990, 0, 1) > time.Second {
			t.Errorf("afterwards p99 is %v", c.deals(990, 0, 1))
		}
	})
}

// likeSevenMachines fits the model to seven machines over four sites, whose trees took 0.22, 0.30 and 0.68 s at 5,000, 10,000 and
// 17,000 calls a second.
func (c *crowd) likeSevenMachines() {
	c.sharpness, c.capacity, c.unseen = 1, 22_000, 7*time.Millisecond
}

func TestTheRootsWaitAlikeInAJump(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.likeSevenMachines()
		c.offered = 5000
		c.run(10 * time.Second)
		c.surge = 15_000
		c.run(10 * time.Second)
		var waits []time.Duration
		for _, r := range c.roots {
			waits = append(waits, percentile(r.waits, 90))
		}
		if slices.Max(waits) > 3*slices.Min(waits)/2 {
			t.Errorf("the roots' calls waited for %v", waits)
		}
	})
}

func TestNoCallThatIsTakenAsAFloodBeginsIsLate(t *testing.T) {
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.likeSevenMachines()
		c.capacity, c.offered, c.patience = 4000, 1250, 0
		c.run(10 * time.Second)
		c.offered *= 10
		if c.run(8 * time.Second); c.deals(999, 0, 1) > 5*time.Second {
			t.Errorf("99.9%% took %v", c.deals(999, 0, 1))
		}
	})
}

func TestAStallAndThenSlowTreesOverLongWiresCostFewCalls(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.likeSevenMachines()
		c.offered, c.capacity = 5000, 15_000
		c.run(15 * time.Second)
		c.changeLeaders(3 * time.Second)
		c.trip, c.unseen = 90*time.Millisecond, 100*time.Millisecond
		c.run(15 * time.Second)
		c.expectNoBounces(t, 15*time.Second)
		c.changeLeaders(12 * time.Second)
		c.unseen = 250 * time.Millisecond
		c.run(20 * time.Second)
		c.run(5 * time.Second)
		c.expectLate(t, "slow trees pass for an overload", func(r *modelRoot) bool { return r.refused > 0 })
	})
}

func TestAnOverloadIsOnTimeFromItsTenthSecondAndEndsWithItsCause(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, overload := range map[string]func(*crowd){
		"five times":               func(c *crowd) { c.offered = 5 * c.capacity },
		"five times, no retries":   func(c *crowd) { c.offered, c.patience = 5*c.capacity, 0 },
		"twice, no retries":        func(c *crowd) { c.offered, c.patience = 2*c.capacity, 0 },
		"half of the cores":        func(c *crowd) { c.offered, c.capacity = 0.8*c.capacity, c.capacity/2 },
		"half of them, no retries": func(c *crowd) { c.offered, c.capacity, c.patience = 0.8*c.capacity, c.capacity/2, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			withCrowds(t, func(t *testing.T, c *crowd) {
				const capacity = 8000
				c.offered, c.capacity = capacity/2, capacity
				if strings.HasPrefix(name, "half") {
					c.offered = 0.8 * capacity
				}
				usual := c.offered
				c.run(10 * time.Second)
				overload(c)
				c.run(10 * time.Second)
				c.expect(t, time.Second*10/13, time.Second)
				c.offered, c.capacity = usual, capacity
				c.run(3 * time.Second)
				c.run(3 * time.Second)
				if slices.ContainsFunc(c.roots, func(r *modelRoot) bool { return percentile(r.trees, 99) > time.Second*10/13 }) ||
					c.patience == 0 && (c.refused() > 0 || c.deals(990, 0, 1) > time.Second) {
					t.Errorf("3 s afterwards, %d were refused: %v", c.refused(), c.roots)
				}
			})
		})
	}
}

func TestClientsThatIgnoreTheirAllowancesGainLittle(t *testing.T) {
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.offered, c.capacity, c.ignoring = 4000, 8000, modelMembers/2
		c.run(10 * time.Second)
		c.offered = 3 * c.capacity
		c.run(10 * time.Second)
		c.expect(t, time.Second, time.Second)
		for _, r := range c.roots {
			if most, least := slices.Max(r.byMember[:]), slices.Min(r.byMember[:]); most > least*5/4 {
				t.Errorf("the members had these calls decided: %v", r.byMember)
			}
		}
	})
}

func TestASiteThatFlapsCostsNoCall(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.capacity, c.patience, c.unseen = 13_000, 0, 60*time.Millisecond
		c.run(15 * time.Second)
		for flap := range 10 {
			c.changeLeaders(time.Duration(200+c.rand.IntN(800)) * time.Millisecond)
			refused := c.refused()
			c.trip = []time.Duration{90 * time.Millisecond, 17 * time.Millisecond}[flap%2]
			c.run(time.Duration(2000+c.rand.IntN(2000)) * time.Millisecond)
			if refused+c.refused() > 0 || c.deals(999, 0, 1) > 5*time.Second {
				t.Fatalf("after %d flaps, %d were refused, and 99.9%% took %v", flap, refused+c.refused(), c.deals(999, 0, 1))
			}
		}
	})
}

func TestASiteThatTakesCapacityWithItLeavesTheRestOnTime(t *testing.T) {
	long.Test(t)
	withCrowds(t, func(t *testing.T, c *crowd) {
		trip, capacity := c.trip, c.capacity
		c.loseSite()
		c.capacity = 8500
		c.run(20 * time.Second)
		c.changeLeaders(time.Second)
		c.run(5 * time.Second)
		c.expect(t, 3*time.Second, time.Second)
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
		c.expect(t, 3*time.Second, limits.QueueFor/2) // A root whose calls can still be on time refuses none.
		c.expectLate(t, "calls queue inside the ledgers", hasSlowTrees)
	})
}

func TestWhatIsTakenJustAfterCapacityFallsIsOnTime(t *testing.T) {
	withCrowds(t, func(t *testing.T, c *crowd) {
		c.run(15 * time.Second)
		c.capacity = 5000
		c.run(5 * time.Second)
		c.expectLate(t, "calls are late", hasSlowTrees)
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
				newest = &modelCall{ticket: ticket{due: now.Add(DefaultPatience), since: now}}
				l.hold(now, newest)
			}
		}
		for tick := range 500 {
			now = now.Add(modelBlock)
			for range 10 {
				l.answered(now)
				l.held.DeleteMin()
			}
			if tick == 100 {
				add(2500)
			} else if tick > 100 {
				add(10 + extra)
			}
		}
		if next, _ := l.next(now); (next == newest) != (extra > 0) {
			t.Errorf("with %d more calls than answers in each block, the newest goes first: %t", extra, next == newest)
		}
	}
}
