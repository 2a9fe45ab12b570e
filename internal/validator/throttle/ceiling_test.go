package throttle_test

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/throttle"
)

func TestCallsThatAreTakenInAnOverloadAreOnTime(t *testing.T) {
	for _, times := range []float64{2, 5} {
		n := newNetwork()
		n.run(5*time.Second, evenly(capacity/2))
		n.run(limits.QueueFor+2*time.Second, evenly(times*capacity)) // Until then, calls that wait can still be on time.
		n.decided, n.late = 0, 0
		for range 6 { // Clients leave a validator that goes on saying busy.
			n.run(5*time.Second, evenly(times*capacity))
			n.throttle, n.follower = n.follower, n.throttle
		}
		if float64(n.decided) < 30*0.8*capacity || n.late > n.decided/20 {
			t.Errorf("at %v times the capacity, %d calls were decided in 30 s, and %d of them late", times, n.decided, n.late)
		}
	}
}

func TestALoadThatHasBeenFittingIsNotRefusedWhenTreesBecomeSlow(t *testing.T) {
	for name, trouble := range map[string]func(*network){
		"a lost site":                  func(n *network) { n.wire = time.Second },
		"a delay that nobody measures": func(n *network) { n.unseen = 1500 * time.Millisecond },
		"a lost site with the leader": func(n *network) {
			n.throttle, n.follower, n.unseen = n.follower, n.throttle, 1500*time.Millisecond
			n.throttle.NewLeader()
		},
	} {
		n := newNetwork()
		n.wire, n.busy = 200*time.Millisecond, true
		cold := n.run(10*time.Second, evenly(capacity/2))
		trouble(n)
		if slow := n.run(30*time.Second, evenly(capacity/2)); sum(cold.refused)+sum(slow.refused) > 0 {
			t.Errorf("%d calls were refused in a cold start, and %d after %s", sum(cold.refused), sum(slow.refused), name)
		}
	}
}

func TestAColdStartBetweenRegionsIsNotRefused(t *testing.T) {
	n := newNetwork()
	n.wire, n.unseen, n.busy = 700*time.Millisecond, time.Second, true
	if cold := n.run(20*time.Second, evenly(capacity/2)); sum(cold.refused) > 0 {
		t.Errorf("%d calls were refused", sum(cold.refused))
	}
}

func TestSheddingDoesNotChokeALedgerWhoseTreesAreAlwaysSlow(t *testing.T) {
	n := newNetwork()
	n.unseen, n.busy = 600*time.Millisecond, true
	n.run(10*time.Second, evenly(capacity/3))
	n.run(2*time.Minute, evenly(3*capacity))
	n.run(5*time.Second, evenly(capacity/3))
	if after := n.run(5*time.Second, evenly(capacity/3)); sum(after.refused) > 0 {
		t.Errorf("after the overload, %d calls were refused and %d taken", sum(after.refused), sum(after.taken))
	}
}

func TestTheLargestMembersLeaveRoomForOneWithOverAnEqualShare(t *testing.T) {
	n, rates := newNetwork(), evenly(capacity/10)
	rates["middling"], rates["large"], rates["larger"] = capacity/10, 2*capacity, 3*capacity
	n.run(10*time.Second, rates)
	if f := n.run(10*time.Second, rates); sum(f.refused)-f.refused["large"]-f.refused["larger"] > f.taken["middling"]/100 {
		t.Errorf("refused: %v", f.refused)
	}
}

func TestALoneSenderThatKeepsAFixedNumberUnderWayIsNotRefused(t *testing.T) {
	const underWay, perBlock = 4096, 200
	door, now := throttle.New(), time.Unix(1000, 0)
	for block, undecided := 0, 0; block < 100; block, now = block+1, now.Add(throttle.Period) {
		for ; undecided < underWay; undecided++ {
			if !door.HasRoom(now, "only") {
				t.Fatalf("it was refused before block %d, with %d calls under way", block, undecided)
			}
			door.Take("only")
		}
		undecided -= perBlock
		door.Count(now, perBlock, map[string]int{"only": undecided}, nil)
		door.Judge(now, throttle.Conditions{Busy: true})
	}
}
