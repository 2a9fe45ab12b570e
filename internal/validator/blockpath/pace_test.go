package blockpath

import (
	"slices"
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
	for _, silent := range [][]int{nil, {6}, {5, 6}, nil} {
		w.tamper = func(from, _ *validator, _ proto.Message) bool { return !slices.Contains(silent, from.seat) }
		w.cash.load(3*time.Second, "put")
		want := leastGap
		if len(silent) == 2 {
			want = greatestGap
		}
		for seat := range 5 {
			if gap := w.cash.seat(seat).pace.gap(); gap != want {
				t.Errorf("with seats %v silent, seat %d has a gap of %v", silent, seat, gap)
			}
		}
	}
	w.wantNoComplaint()
}
