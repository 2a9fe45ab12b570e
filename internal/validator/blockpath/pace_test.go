package blockpath

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

func (w *world) crowd(contention time.Duration) {
	for _, l := range []*toy{w.cash, w.fx} {
		l.each(func(v *validator) { v.contention = contention })
	}
}

func TestOnlyALeaderWithCoresToSpareChecksDeliveriesBeforeItsBlockOpens(t *testing.T) {
	const checkTakes = 2 * ms
	for contention, early := range map[time.Duration]bool{0: true, crowdedWait * 3 / 4: false} {
		w := newWorld(t)
		w.crowd(contention)
		w.fx.load(time.Second, "put")
		w.cash.load(time.Second, "fx put")
		var checks []time.Duration
		leader := w.fx.seat(0)
		leader.checkTakes, leader.Observe = checkTakes, func(phase string, took time.Duration) {
			if phase == "check" {
				checks = append(checks, took)
			}
		}
		w.cash.load(time.Second, "fx put")
		if len(checks) == 0 || slices.Min(checks) < checkTakes != early {
			t.Errorf("with a contention of %v, open blocks waited %v for checks", contention, checks)
		}
	}
}

func TestWaitsDoNotShrinkBeforeTheOtherSeatsHaveReported(t *testing.T) {
	w := newWorld(t)
	w.cash.restart()
	v := w.cash.seat(3)
	for seat := range 5 {
		if v.Stretch() < greatestGap {
			t.Fatalf("after %d reports the stretch is %v", seat, v.Stretch())
		}
		v.pace.takeContention(v.view.Validators, seat, 0)
	}
	if v.Stretch() != leastGap {
		t.Fatalf("after five reports the stretch is %v", v.Stretch())
	}
}

func TestDistantValidatorsPaceByACrowdedSeatOnlyWhileEveryQuorumNeedsIt(t *testing.T) {
	w := newWorld(t)
	w.delay = 10 * ms
	w.cash.seat(4).contention = 3 * crowdedWait
	// Seats that have just come back may go again, so they make no difference for a while.
	for step, c := range []struct {
		silent []int
		needed bool
	}{{nil, false}, {[]int{6}, false}, {[]int{5, 6}, true}, {nil, true}, {nil, false}} {
		w.tamper = func(from, _ *validator, _ proto.Message) bool { return !slices.Contains(c.silent, from.seat) }
		w.cash.load(3*time.Second, "put")
		gap, stretch := leastGap, leastGap
		if c.needed {
			gap, stretch = greatestGap, leastGap+gapPerContention*3*crowdedWait
		}
		for seat := range 5 {
			if v := w.cash.seat(seat); v.Gap() != gap || v.Stretch() != stretch {
				t.Errorf("at step %d, seat %d has a gap of %v and a stretch of %v", step, seat, v.Gap(), v.Stretch())
			}
		}
	}
	w.wantNoComplaint()
}

func TestALeaderIsNotBlamedForASlowSeatThatEveryQuorumNeedsWhileOthersAreSilent(t *testing.T) {
	w := newWorld(t)
	w.delay = 10 * ms
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.seat < 5 && to.seat < 5 }
	w.cash.seat(5).behind, w.cash.seat(6).behind = true, true
	w.cash.load(2*time.Second, "put")
	w.cash.seat(4).slow = 250 * ms
	for range 100 {
		w.cash.seat(0).submit("alice", "put")
		w.run(200 * ms)
	}
	if strings.Contains(w.log.String(), uncertified) {
		t.Error(&w.log)
	}
}
