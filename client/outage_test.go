package client

import (
	"testing"
	"time"

	"harbourline.example/calltree/contract"
)

func TestRetriesAreReleasedMoreSlowlyToSlowLedgers(t *testing.T) {
	for ran, want := range map[time.Duration]int{0: 25, 100 * time.Millisecond: 25, 800 * time.Millisecond: 4, time.Minute: 1} {
		held, probe, began := outages{}, &flight{}, time.Unix(0, 0)
		held.report(began, 0, probe, &Error{Code: contract.Unavailable, Ledger: "pool"})
		now := began.Add(time.Hour)
		held.report(now, ran, probe, nil)
		held.sweep(0)
		released := 0
		for held.allow(now, &flight{missing: "pool", missedAt: began}) {
			released++
		}
		if released != want {
			t.Errorf("when a tree takes %v, a sweep releases %d retries, want %d", ran, released, want)
		}
	}
}
