package client

import (
	"slices"
	"testing"
	"time"
)

func TestABacklogIsSentOldestFirst(t *testing.T) {
	now, c, l := time.Unix(1000, 0), newCalls(nil), newLane()
	c.lanes["alice"] = l
	var flights []*flight
	for n := range uint64(200) {
		flights = append(flights, &flight{calls: &c, lane: l, number: n, waiters: []*waiter{{retryUntil: now.Add(time.Minute)}}})
	}
	// The newer half comes while a bounced attempt waits, and the older half is then refused and retried.
	(&flight{lane: l}).Bounced(now, now.Add(time.Second))
	l.window = windowMax
	for _, f := range flights[100:] {
		c.admit(now, f)
	}
	for _, f := range flights[:100] {
		f.enter(resting)
	}
	if c.sweep(now); len(c.toSign) > 0 {
		t.Fatalf("%d calls went before the one that was bounced", len(c.toSign))
	}
	if c.sweep(now.Add(time.Second)); !slices.Equal(c.toSign, flights) {
		t.Errorf("%d of %d calls were begun, or not in order", len(c.toSign), len(flights))
	}
}
