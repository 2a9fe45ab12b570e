package blockpath

import (
	"slices"
	"strings"
	"testing"
	"time"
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

func TestFullBlocksComeSoonerOnlyWhileThereAreCoresToSpare(t *testing.T) {
	long := "put " + strings.Repeat("x", fullBlock)
	for name, c := range map[string]struct {
		contention time.Duration
		args       string
		want       time.Duration
	}{
		"thin blocks":      {0, "put", leastGap},
		"full blocks":      {0, long, leastGap / 2},
		"crowded machines": {crowdedWait, long, greatestGap},
	} {
		w := newWorld(t)
		w.crowd(c.contention)
		w.cash.load(2*time.Second, c.args)
		w.cash.each(func(v *validator) {
			if v.Gap() != c.want {
				t.Errorf("%s: the gap of seat %d is %v, not %v", name, v.seat, v.Gap(), c.want)
			}
		})
		w.wantNoComplaint()
	}
}
