package client

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// narrowLane is a full lane that has lately had ten answers a second.
type narrowLane struct {
	*calls
	lane    *callLane
	now     time.Time
	refused []uint64
}

func newNarrowLane() *narrowLane {
	r := &route{ledger: "cash"}
	r.calls = newCalls(r)
	n := &narrowLane{calls: &r.calls, lane: newLane[*flight, *flight](leastCalls), now: time.Unix(1000, 0)}
	n.lanes["alice"], n.lane.size, n.lane.rate = n.lane, 0, 10
	return n
}

func (n *narrowLane) submit(t *testing.T, count int, patience time.Duration) {
	t.Helper()
	for range count {
		call := Call{Method: "cash/bank.pay", Signers: []Signer{{Name: "alice"}}, Expires: time.Now().Add(time.Hour)}
		draft, err := newDraft(make([]byte, 32), nil, call, 0)
		if err != nil {
			t.Fatal(err)
		}
		f := &flight{draft: draft}
		saved := func(*Outcome, error) { n.refused = append(n.refused, f.number) }
		f.waiters = []*waiter{{Callbacks: Callbacks{Saved: saved}, retryUntil: n.now.Add(patience), once: patience < 0}}
		n.add(n.now, f)
	}
}

// widen makes room for some calls after a time, and returns the numbers of those that are begun.
func (n *narrowLane) widen(after time.Duration, by float64) (begun []uint64) {
	n.lane.size += by
	n.sweep(n.now.Add(after))
	for _, f := range n.toSign {
		begun = append(begun, f.number)
	}
	return begun
}

func TestABacklogIsSentOldestFirstUnlessItCannotAllBeSentInTime(t *testing.T) {
	for count, want := range map[int][]uint64{90: {1, 2, 3}, 200: {200, 199, 198}} {
		n := newNarrowLane()
		n.submit(t, count/2, 10*time.Second)
		n.now = n.now.Add(limits.QueueFor)
		n.submit(t, count/2, 10*time.Second)
		if begun := n.widen(time.Second, 3); !slices.Equal(begun, want) || len(n.refused) > 0 {
			t.Errorf("of %d calls, %v were begun and %v refused", count, begun, n.refused)
		}
	}
}

func TestABacklogIsSentOldestFirstWhileThatCanStillBeOnTime(t *testing.T) {
	n := newNarrowLane()
	n.submit(t, 1000, 10*time.Second) // The lane's rate says little at the start of a jump.
	if begun := n.widen(time.Second, 3); !slices.Equal(begun, []uint64{1, 2, 3}) {
		t.Errorf("calls %v were begun", begun)
	}
}

func TestCallsWithNoPatienceQueueUntilTheOldestIsLateAndThenOnlyBriefly(t *testing.T) {
	n := newNarrowLane()
	n.lane.allow(leastCalls)
	after := func(wait time.Duration) int {
		n.now = n.now.Add(wait)
		n.sweep(n.now)
		return len(n.refused)
	}
	n.submit(t, 1, OneAttempt)
	early := after(limits.QueueFor - time.Second)
	n.submit(t, 2, OneAttempt)
	n.submit(t, 1, time.Hour)
	late := after(time.Second + 1)
	n.submit(t, 1, OneAttempt)
	if brief := after(shortQueue + 1); early != 0 || late != 3 || brief != 4 {
		t.Errorf("%d were refused while the oldest could be on time, %d once it could not, and %d soon after", early, late, brief)
	}
}

func TestOnceNoCallCanBeOnTimeTheOldestGoFirstAgain(t *testing.T) {
	n := newNarrowLane()
	n.submit(t, 100, 10*time.Second)
	n.now = n.now.Add(limits.QueueFor)
	n.submit(t, 100, 10*time.Second)
	if begun := n.widen(limits.QueueFor, 3); !slices.Equal(begun, []uint64{1, 2, 3}) {
		t.Errorf("calls %v were begun", begun)
	}
}

func TestCallsWithNoPatienceAreRefusedEarlyIfTheirQueueIsFarTooLong(t *testing.T) {
	for count, want := range map[int]int{70: 0, 100: 100} {
		n := newNarrowLane()
		n.lane.allow(leastCalls)
		n.submit(t, count, OneAttempt)
		n.widen(time.Second, 0)
		early := len(n.refused)
		if n.widen(limits.QueueFor/2, 0); early > 0 || len(n.refused) != want {
			t.Errorf("of %d calls, %d were refused after a second, and %d after two", count, early, len(n.refused))
		}
	}
}

func TestALaneKeepsToItsAllowanceUntilAValidatorAnswersWithoutOne(t *testing.T) {
	n := newNarrowLane()
	n.lane.size = windowMax
	n.allowed([]*wire.Allowance{{Submitter: "alice", Calls: 30}, {Submitter: "bob", Calls: 1}})
	if n.submit(t, 100, time.Hour); len(n.toSign) != 30 || n.lane.kept != 70 {
		t.Fatalf("%d calls were begun, and %d counted as kept", len(n.toSign), n.lane.kept)
	}
	n.allowed(nil)
	if begun := n.widen(0, 0); len(begun) != 100 {
		t.Errorf("%d calls were begun", len(begun))
	}
}

func TestAHeldCallEndsWithItsOwnPatience(t *testing.T) {
	n := newNarrowLane()
	n.submit(t, 1, time.Hour)
	n.submit(t, 1, time.Second)
	if n.widen(2*time.Second, 0); !slices.Equal(n.refused, []uint64{2}) || len(n.flights) != 1 {
		t.Errorf("calls %v were refused, and %d are kept", n.refused, len(n.flights))
	}
}

func TestRetriesAreReleasedInProportionToTheRateOfNewCalls(t *testing.T) {
	n, probe := newNarrowLane(), &flight{}
	began := n.now
	n.outages.report(began, 0, probe, &Error{Code: "unavailable", Ledger: "pool"})
	n.now = began.Add(3 * time.Second)
	n.outages.report(n.now, time.Second, probe, nil)
	for range 120 {
		n.submit(t, 100, time.Hour)
		n.sweep(n.now)
	}
	released := 0
	for n.outages.allow(n.now, &flight{missing: "pool", missedAt: began}) {
		released++
	}
	if released < 40 || released > 50 {
		t.Errorf("beside 100 new calls, a sweep releases %d retries", released)
	}
}

func TestALedgerThatReturnsGetsItsBacklogInProportionToNewCalls(t *testing.T) {
	n := newNarrowLane()
	n.quiet = longAway
	for range 120 {
		n.submit(t, 100, time.Hour)
		n.sweep(n.now)
	}
	n.quiet = 0
	if begun := len(n.widen(0, windowMax)); begun < 130 || begun > 150 {
		t.Errorf("beside 100 new calls, a sweep begins %d", begun)
	}
	for range 12_000 / releasedPerSweep {
		n.sweep(n.now)
	}
	if n.submit(t, 1000, time.Hour); n.lane.held.Len() > 0 {
		t.Errorf("%d calls are held once the backlog has had time to go", n.lane.held.Len())
	}
}
