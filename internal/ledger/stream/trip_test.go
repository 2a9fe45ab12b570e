package stream

import "testing"

func TestTheLastRoundTripOwesNothingToEarlierOnes(t *testing.T) {
	s := New(nil)
	s.sample(1000)
	if s.sample(10); s.LastRoundTripMs != 10 || s.RoundTripMs <= 10 {
		t.Errorf("the last is %d ms, and the average %d", s.LastRoundTripMs, s.RoundTripMs)
	}
}
