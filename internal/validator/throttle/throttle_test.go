package throttle_test

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/throttle"
)

// network is a crude model of a root ledger. A tree takes ten blocks and the wire's delay, and a block takes as long as
// its share of the trees in flight takes to execute.
type network struct {
	throttle *throttle.Throttle
	// follower sees the same blocks, takes no calls, and so hears of no strain.
	follower *throttle.Throttle
	gauge    throttle.Gauge
	now      time.Time
	// wire is a delay that the validators have measured, and unseen one that they have not.
	wire, unseen time.Duration
	places       int
	busy         bool
	// decided counts the calls that have been, and late those that took over half a second.
	decided, late int
	started       [][]string // by block, oldest first
	times         []time.Time
	flying        map[string]int
	owed          map[string]float64
	judgedAt      time.Time
}

const (
	treeBlocks = 10
	callCost   = 100 * time.Microsecond
	capacity   = float64(time.Second / callCost)
	blockGap   = 15 * time.Millisecond
)

type figures struct {
	taken, refused map[string]int
	longestBlock   time.Duration
}

func newNetwork() *network {
	return &network{
		throttle: throttle.New(), follower: throttle.New(),
		now: time.Unix(1000, 0), flying: map[string]int{}, owed: map[string]float64{},
	}
}

func (n *network) run(length time.Duration, rates map[string]float64) figures {
	f := figures{taken: map[string]int{}, refused: map[string]int{}}
	cycle := blockGap
	for end := n.now.Add(length); n.now.Before(end); {
		var block []string
		for submitter, rate := range rates {
			n.owed[submitter] += rate * cycle.Seconds()
		}
		for more := true; more; {
			more = false
			for submitter := range rates {
				if n.owed[submitter] < 1 {
					continue
				}
				more = true
				if n.owed[submitter]--; n.throttle.HasRoom(n.now, submitter) {
					n.throttle.Take(submitter)
					block = append(block, submitter)
					n.flying[submitter]++
					f.taken[submitter]++
				} else {
					f.refused[submitter]++
				}
			}
		}
		n.started, n.times = append(n.started, block), append(n.times, n.now)
		// A call's cost is spread over the blocks that its tree takes.
		var work time.Duration
		for _, earlier := range n.started[max(0, len(n.started)-treeBlocks):] {
			work += time.Duration(len(earlier)) * callCost / treeBlocks
		}
		n.gauge.Begin(n.now)
		n.gauge.End(n.now.Add(work))
		cycle = max(blockGap, work+blockGap/3)
		n.now, f.longestBlock = n.now.Add(cycle), max(f.longestBlock, work)
		n.decide(len(block))
	}
	return f
}

func (n *network) decide(ordered int) {
	for len(n.started) > treeBlocks && n.now.Sub(n.times[treeBlocks]) >= n.wire+n.unseen {
		n.decided += len(n.started[0])
		if n.now.Sub(n.times[0]) > time.Second/2 {
			n.late += len(n.started[0])
		}
		for _, submitter := range n.started[0] {
			n.flying[submitter]--
		}
		n.started, n.times = n.started[1:], n.times[1:]
	}
	n.throttle.Count(n.now, ordered, n.flying, nil)
	n.follower.Hear(n.now, n.throttle.Pressure(n.now))
	n.follower.Count(n.now, ordered, n.flying, nil)
	if n.now.Sub(n.judgedAt) >= throttle.Period {
		n.judgedAt = n.now
		wires := n.wire * 6 / 5
		n.throttle.Judge(n.now, throttle.Conditions{
			Strain: n.gauge.Read(n.now), Wires: wires, Places: n.places, Busy: n.busy,
		})
		n.follower.Judge(n.now, throttle.Conditions{Wires: wires, Busy: n.busy})
	}
}

func evenly(total float64) map[string]float64 {
	rates := map[string]float64{}
	for member := range 40 {
		rates[fmt.Sprint("member", member)] = total / 40
	}
	return rates
}

func sum(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

func TestOverloadKeepsTheRateAndShortBlocksAndThenEnds(t *testing.T) {
	n := newNetwork()
	n.run(limits.QueueFor+3*time.Second, evenly(3*capacity))
	during := n.run(20*time.Second, evenly(3*capacity))
	if rate := float64(sum(during.taken)) / 20; rate < 0.8*capacity || during.longestBlock > 150*time.Millisecond {
		t.Fatalf("%.0f calls a second of %.0f, in blocks of up to %v", rate, capacity, during.longestBlock)
	}
	n.run(3*time.Second, evenly(capacity/2))
	if after := n.run(5*time.Second, evenly(capacity/2)); sum(after.refused) > 0 {
		t.Fatalf("%d refused after the overload", sum(after.refused))
	}
}

func TestRoomForManyTreesIsNoLongerAssumedOnceTheLedgerIsOverloaded(t *testing.T) {
	n := newNetwork()
	n.places = 1 << 20
	n.run(10*time.Second, evenly(3*capacity))
	if early := n.run(5*time.Second, evenly(3*capacity)); early.longestBlock > 150*time.Millisecond {
		t.Fatalf("blocks are still long after ten seconds: %v", early.longestBlock)
	}
	during := n.run(20*time.Second, evenly(3*capacity))
	if rate := float64(sum(during.taken)) / 20; rate < 0.8*capacity || during.longestBlock > 150*time.Millisecond {
		t.Fatalf("%.0f calls a second of %.0f, in blocks of up to %v", rate, capacity, during.longestBlock)
	}
	if n.run(10*time.Second, nil); n.throttle.Limit() < 45_000 {
		t.Fatalf("after a rest, the limit is %d", n.throttle.Limit())
	}
}

func TestOneStallNearCapacityIsSoonMadeUp(t *testing.T) {
	n, rates := newNetwork(), evenly(0.85*capacity)
	n.run(5*time.Second, rates)
	n.gauge.Begin(n.now)
	for range 8 {
		n.now = n.now.Add(throttle.Period)
		n.decide(0)
	}
	n.gauge.End(n.now)
	if after := n.run(5*time.Second, rates); sum(after.refused) > sum(after.taken)/10 {
		t.Fatalf("%d refused and %d taken", sum(after.refused), sum(after.taken))
	}
}

func TestSlowLinksAreNotOverload(t *testing.T) {
	n := newNetwork()
	n.run(5*time.Second, evenly(capacity/4))
	n.wire = 16 * time.Second
	if slow := n.run(40*time.Second, evenly(capacity/4)); sum(slow.refused) > 0 {
		t.Fatalf("%d refused, with %d in flight", sum(slow.refused), sum(n.flying))
	}
}

func TestOnlyTheFlooderIsHeldBack(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/5)
	n.run(2*time.Second, rates)
	rates["flooder"] = 3 * capacity
	flood := n.run(20*time.Second, rates)
	if others := sum(flood.refused) - flood.refused["flooder"]; others > 0 || flood.longestBlock > 2*blockGap {
		t.Fatalf("%d of the others' calls refused, and blocks of up to %v", others, flood.longestBlock)
	}
	if flood.taken["flooder"] < sum(flood.taken)/2 {
		t.Fatalf("the flooder got only %d of %d", flood.taken["flooder"], sum(flood.taken))
	}
}

func TestAFloodIsSpreadOverTheBlocks(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/100)
	rates["flooder"] = 3 * capacity
	n.run(10*time.Second, rates)
	for _, block := range n.started {
		if len(block) > sum(n.flying)/4 {
			t.Fatalf("%d of %d calls began in one block", len(block), sum(n.flying))
		}
	}
}

func TestLoneSubmitterMayUseTheWholeLedger(t *testing.T) {
	n, rates := newNetwork(), map[string]float64{"only": 0.8 * capacity, "feed": 30}
	n.run(3*time.Second, rates)
	if alone := n.run(10*time.Second, rates); sum(alone.refused) > 0 {
		t.Fatalf("%d refused", sum(alone.refused))
	}
}

func TestALargeCustomerKeepsItsRateAfterItIsRefused(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/20)
	rates["large"] = 0.7 * capacity
	if steady := n.run(5*time.Second, rates); sum(steady.refused) > 0 {
		t.Fatalf("%d refused while the ledger had room", sum(steady.refused))
	}
	rates["large"] = 10 * capacity
	burst := n.run(2*time.Second, rates)
	if burst.refused["large"] == 0 || float64(burst.taken["large"]) < 2*0.7*capacity {
		t.Fatalf("of its backlog, %d refused and %d taken", burst.refused["large"], burst.taken["large"])
	}
	rates["large"] = 0.7 * capacity
	n.run(time.Second, rates)
	if after := n.run(5*time.Second, rates); sum(after.refused) > 0 {
		t.Fatalf("%d refused afterwards", sum(after.refused))
	}
}

func TestALargeCustomerKeepsItsRateUnderANewLeader(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/20)
	rates["large"] = 0.7 * capacity
	n.run(5*time.Second, rates)
	n.throttle, n.follower = n.follower, n.throttle
	n.throttle.NewLeader()
	if after := n.run(5*time.Second, rates); sum(after.refused) > 0 {
		t.Fatalf("%d refused", sum(after.refused))
	}
}

func TestALargeCustomerWithABacklogKeepsItsRateOnAnotherValidator(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/20)
	rates["large"] = 0.7 * capacity
	n.run(5*time.Second, rates)
	rates["large"] = 10 * capacity
	n.run(5*time.Second, rates)
	n.throttle, n.follower = n.follower, n.throttle
	if after := n.run(5*time.Second, rates); float64(after.taken["large"]) < 5*0.7*capacity {
		t.Fatalf("%d taken", after.taken["large"])
	}
}

func TestAFloodGainsNothingByMovingToAnotherValidator(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/5)
	rates["flooder"] = 3 * capacity
	n.run(5*time.Second, rates)
	before := n.run(5*time.Second, rates)
	n.throttle, n.follower = n.follower, n.throttle
	if after := n.run(5*time.Second, rates); after.taken["flooder"] > before.taken["flooder"]*11/10 {
		t.Fatalf("it got %d, and then %d", before.taken["flooder"], after.taken["flooder"])
	}
}

func TestAFloodThatCreepsUpIsStoppedShortOfOverload(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/20)
	for rates["flooder"] = capacity / 10; rates["flooder"] < 3*capacity; rates["flooder"] *= 1.02 {
		f := n.run(time.Second/2, rates)
		if others := sum(f.refused) - f.refused["flooder"]; others > 0 || f.longestBlock*treeBlocks > time.Second {
			t.Fatalf("at %.0f a second, %d of the others' calls refused, and blocks of up to %v", rates["flooder"], others, f.longestBlock)
		}
	}
}

func TestOneSlowBlockIsNoStrainButOneThatNeverEndsIs(t *testing.T) {
	n := newNetwork()
	n.run(5*time.Second, evenly(capacity/5))
	n.gauge.Begin(n.now)
	if strain := n.gauge.Read(n.now.Add(throttle.Period)); strain > 2*blockGap {
		t.Fatal("a checkpoint's pause is taken for overload")
	}
	var strain time.Duration
	for period := range 10 {
		strain = n.gauge.Read(n.now.Add(time.Duration(period+2) * throttle.Period))
	}
	if strain < 10*blockGap {
		t.Fatalf("two seconds on one block read as %v", strain)
	}
}
