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
