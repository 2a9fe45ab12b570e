package driver

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
)

func TestLagIsMeasuredInTime(t *testing.T) {
	for name, c := range map[string]struct {
		perBlock time.Duration
		behind   func(height uint64) uint64
		want     bool
	}{
		"an idle ledger":                    {2 * time.Second, func(uint64) uint64 { return 1 }, false},
		"many quick blocks behind":          {10 * time.Millisecond, func(uint64) uint64 { return 150 }, false},
		"a few slow blocks behind":          {time.Second, func(uint64) uint64 { return 10 }, true},
		"it hears of 50 blocks at one time": {time.Second, func(height uint64) uint64 { return 49 - height%50 }, true},
		"it has caught up":                  {time.Second, func(height uint64) uint64 { return 190 - min(height, 190) }, false},
	} {
		var l lag
		now := time.UnixMilli(1_800_000_000_000)
		for height := uint64(1); height < 400; height++ {
			now = now.Add(c.perBlock)
			if got := l.after(order.Block{Height: height, Behind: c.behind(height)}, now); height >= 200 && got > stalledAfter != c.want {
				t.Fatalf("%s: at height %d it lags by %v", name, height, got)
			}
		}
	}
}

func TestTheLastKnownBlockLagsIfItsNewsIsOld(t *testing.T) {
	var l lag
	if got := l.after(order.Block{Height: 1, Age: time.Minute}, time.UnixMilli(1_800_000_000_000)); got != time.Minute {
		t.Errorf("it lags by %v", got)
	}
}

func TestLagGrowsBetweenBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Driver
		d.progress.note(&Executed{
			Result: &ledger.Result{View: new(ledger.View)}, At: time.Now(), current: true, levelAt: time.Now().Add(-5 * time.Second),
		})
		if time.Sleep(2 * time.Second); !strings.Contains(d.Stalled(), "behind its ledger") {
			t.Errorf("2 s after a block that was 5 s late, it says %q", d.Stalled())
		}
	})
}

func TestAValidatorThatHasNeverBeenLevelLagsByTheTimeSinceItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Driver
		d.progress.startedAt = time.Now()
		time.Sleep(time.Minute)
		behind := d.lag.after(order.Block{Height: 1, Behind: 100}, time.Now())
		d.progress.note(&Executed{Result: &ledger.Result{View: new(ledger.View)}, levelAt: time.Now().Add(-behind)})
		if d.Lag() != time.Minute {
			t.Errorf("it lags by %v", d.Lag())
		}
	})
}
