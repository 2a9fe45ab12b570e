package validator

import (
	"testing"
	"time"
)

func TestADiskIsNotBlamedForTheWaitsOfAThrottledProcess(t *testing.T) {
	var throttled, overloaded [beatsKept]beat
	for i := range beatsKept {
		throttled[i], overloaded[i].overloaded = beat{lateNaps: 7, lateness: 280 * time.Millisecond}, i < 4
	}
	if v := vitalsOf(throttled, 60*time.Millisecond); v.SyncUs != 0 || v.LatePercent != 70 || v.OverloadedPercent != 0 {
		t.Errorf("throttled, its vitals are %v", v)
	}
	if v := vitalsOf(overloaded, 60*time.Millisecond); v.SyncUs != 60_000 || v.LatePercent != 0 || v.OverloadedPercent != 40 {
		t.Errorf("with a slow disk and an overload, they are %v", v)
	}
}
