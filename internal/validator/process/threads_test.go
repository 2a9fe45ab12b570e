package process

import (
	"slices"
	"testing"
	"time"
)

func TestThreadsComeBackAtOnceAndGoOnlyAfterACalmSpell(t *testing.T) {
	calm := func(readings int) []float64 { return slices.Repeat([]float64{0.1}, readings) }
	between := []float64{(calmCores + busyCores) / 2}
	for name, c := range map[string]struct {
		cores []float64
		one   bool
	}{
		"a start":                        {calm(calmReadings - 1), false},
		"a calm spell":                   {calm(calmReadings), true},
		"one busy reading":               {append(calm(20), 0.9), false},
		"a load that comes in bursts":    {slices.Repeat(append([]float64{0.9}, calm(calmReadings-1)...), 3), false},
		"between the limits, from below": {slices.Concat(calm(calmReadings), between, between), true},
		"between the limits, from above": {slices.Repeat(between, 20), false},
	} {
		var recent usage
		var one bool
		for _, cores := range c.cores {
			one = recent.oneThreadAfter(cores, 0)
		}
		if one != c.one {
			t.Errorf("after %s, one thread is %v", name, one)
		}
	}
}

func TestLongBlocksGetThreadsInAProcessThatIsOtherwiseCalm(t *testing.T) {
	for work, one := range map[time.Duration]bool{longWork / 2: true, 2 * longWork: false} {
		var threads Threads
		for range usageEvery / 10 / work {
			threads.Executed(work)
		}
		recent := usage{calm: calmReadings}
		if recent.oneThreadAfter(0.2, float64(threads.long.Load())/float64(usageEvery)) != one {
			t.Errorf("with blocks of %v, one thread is %v", work, !one)
		}
	}
}
