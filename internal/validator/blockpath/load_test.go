package blockpath

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

func TestTheEngineWaitsLongerOnlyWhileBlocksTakeLongToExecute(t *testing.T) {
	w := newWorld(t)
	w.cash.load(time.Second, "put")
	v := w.cash.seat(3)
	usual := v.Interval()
	if v.learn(Block{Began: w.now, Work: 60 * ms}); v.Interval() < usual+50*ms {
		t.Fatalf("after one long block the interval is %v, and it was %v", v.Interval(), usual)
	}
	if w.cash.load(2*time.Second, "put"); v.Interval() > usual+ms {
		t.Fatalf("the interval is still %v, and it was %v", v.Interval(), usual)
	}
	if v.learn(Block{Began: w.now, Work: time.Minute}); v.Interval() > usual+greatestWork {
		t.Fatalf("one stall made the interval %v", v.Interval())
	}
}

func TestAnIdleLedgerTakesALargerBurstIfItHasRoomForMoreTrees(t *testing.T) {
	for trees, want := range map[uint32]int{100: 2500, 40_000: 2500, 460_000: 20_000} {
		w := newWorld(t)
		v := w.cash.seat(0)
		v.now = w.now.Add(throttle.Period)
		view := &ledger.View{Limits: &wire.Limits{Trees: trees}}
		v.intake.admit(Block{Began: v.now, Decoded: &ledger.Block{}, Result: &ledger.Result{View: view}})
		if got := v.Load().Limit; got < want || got > want+want/10 { // The distance to the others adds a little.
			t.Errorf("with room for %d trees, it takes %d calls, not %d", trees, got, want)
		}
	}
}
