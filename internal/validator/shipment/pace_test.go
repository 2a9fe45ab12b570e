package shipment

import (
	"testing"
	"time"
)

func TestOnlyListsThatAreAlwaysSlowAreMadeLessOften(t *testing.T) {
	const quick, slow = time.Millisecond, time.Minute
	var p pace
	for i, list := range []struct{ took, pause time.Duration }{
		{slow, surveyEvery}, {quick, surveyEvery}, {slow, surveyEvery}, {slow, surveyEvery},
		{slow, listShare * slow}, {quick, surveyEvery},
	} {
		if pause := p.pauseAfter(list.took); pause != list.pause {
			t.Errorf("after list %d it waits %v, and not %v", i, pause, list.pause)
		}
	}
}
