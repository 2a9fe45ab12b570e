package blockpath

import (
	"slices"
	"strings"
	"testing"
	"time"
)

var busyCall = "fx put " + strings.Repeat("x", 200)

func busyWorld(t *testing.T) *world {
	w := newWorld(t)
	w.crowd(crowdedWait)
	w.cash.work, w.fx.work = 20*ms, 20*ms
	w.cash.load(2*time.Second, busyCall)
	return w
}

func TestABusyLedgerOpensABlockWhenItsUsualInputHasCome(t *testing.T) {
	w := busyWorld(t)
	var waits []time.Duration
	w.fx.seat(0).Observe = func(phase string, took time.Duration) {
		if phase == "wait" {
			waits = append(waits, took)
		}
	}
	w.cash.load(2*time.Second, busyCall)
	if len(waits) == 0 || slices.Max(waits) > 0 {
		t.Errorf("deliveries waited %v for a block", waits)
	}
	w.wantNoComplaint()
}

func TestASourceThatStopsCostsABlockAtMostOneMoreGap(t *testing.T) {
	w := busyWorld(t)
	height := len(w.fx.blocks) + 1
	w.fx.load(5*time.Second, "put")
	var gaps []time.Duration
	for n := height; n < len(w.fx.blocks); n++ {
		gaps = append(gaps, w.fx.blocks[n].Seen.Sub(w.fx.blocks[n-1].Seen).Round(10*ms))
	}
	if slices.Max(gaps) > 2*greatestGap+10*ms || gaps[len(gaps)-1] != greatestGap {
		t.Errorf("the gaps were %v", gaps)
	}
	w.wantNoComplaint()
}

func TestALightLoadWaitsOnlyForARegularSource(t *testing.T) {
	for every, want := range map[time.Duration]int{2 * leastGap: 50, 10 * leastGap: 100} {
		w, before := newWorld(t), 0
		w.cash.pause = 2 * leastGap
		for range 2 {
			before = len(w.fx.blocks)
			for range time.Second / every {
				w.cash.seat(0).submit("alice", "fx put")
				w.fx.load(every, "put")
			}
		}
		if blocks := len(w.fx.blocks) - before; blocks < want*9/10 || blocks > want*11/10 {
			t.Errorf("with a delivery every %v, it made %d blocks in a second", every, blocks)
		}
	}
}

func TestALoneTreeDoesNotWaitForTheGap(t *testing.T) {
	for _, contention := range []time.Duration{0, crowdedWait} {
		w := newWorld(t)
		if contention > 0 {
			w.crowd(contention)
			w.run(savedGaps * greatestGap * 2)
		}
		before := len(w.cash.blocks)
		w.cross(time.Second)
		if apart := w.cash.blocks[before+1].Seen.Sub(w.cash.blocks[before].Seen); apart >= leastGap*9/10 {
			t.Errorf("with waits of %v for a core, its root's two blocks were %v apart", contention, apart)
		}
	}
}
