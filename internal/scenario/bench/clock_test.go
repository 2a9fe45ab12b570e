package bench

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAStepOfTheClockIsNamedFirstAndAMisreadingIsNot(t *testing.T) {
	var finder stepFinder
	for second, aheadMs := range []int{0, 1, 300, 0, 0, -5000, -5000, -5001, -5000} {
		monotonic := time.Duration(second) * time.Second
		finder.observe(monotonic, monotonic+time.Duration(aheadMs)*time.Millisecond)
	}
	if !slices.Equal(finder.steps, []Step{{AtMs: 6000, ByMs: -5000}}) {
		t.Fatalf("got %v", finder.steps)
	}
	var printed strings.Builder
	report := &Report{ClockSteps: finder.steps}
	report.Print(&printed)
	const want = "this machine's clock was stepped by -5.000 s at 6.0 s"
	err := report.Err()
	if !strings.HasPrefix(printed.String(), "CLOCK       "+want) || err == nil || !strings.HasPrefix(err.Error(), want) {
		t.Errorf("the report says %q, and fails with %v", &printed, err)
	}
}
