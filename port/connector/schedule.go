package connector

import (
	"context"
	"maps"
	"sync"
	"time"

	"harbourline.example/calltree/port"
)

// backoff is how long an order waits before it comes again. The wait doubles each time.
type backoff struct{ first, longest time.Duration }

const soonestRepeat = 100 * time.Millisecond

var (
	// promptly is for an order that has had no answer through no fault of its own.
	promptly = backoff{soonestRepeat, time.Second}
	// warily is for one that has failed by itself.
	warily = backoff{soonestRepeat, 30 * time.Second}
	// patiently is for one that has been answered. Nearly all of those are gone from the ledger before they are due.
	patiently = backoff{time.Second, 30 * time.Second}
)

type orderKey struct {
	id   port.ID
	verb port.Verb
}

func keyOf(order port.Order) orderKey { return orderKey{order.ID, order.Verb} }

// turn is what a witness remembers about an order.
type turn struct {
	// due is zero while the order is being carried.
	due  time.Time
	wait time.Duration
	// taken is the sweep that had last begun when the order was listed as new, and seen the last one that knew it to be listed.
	taken, seen uint64
}

// schedule says when each order is carried again. A sweep lists the open orders from the first, and those that it does not see
// are forgotten. So the schedule holds no more than the open orders, and those that have closed since the last sweep.
type schedule struct {
	mu     sync.Mutex
	turns  map[orderKey]turn
	sweeps uint64
	// next is no later than any order is due. It is zero if none is.
	next    time.Time
	changed signal
}

func newSchedule() *schedule { return &schedule{turns: map[orderKey]turn{}, changed: newSignal()} }

// takeNew returns the orders that have not been seen before, which count as being carried from now on.
func (s *schedule) takeNew(orders []port.Order) (taken []port.Order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, order := range orders {
		t, known := s.turns[keyOf(order)]
		if !known {
			taken = append(taken, order)
		}
		t.taken, t.seen = s.sweeps, s.sweeps
		s.turns[keyOf(order)] = t
	}
	return taken
}

// takeDue is takeNew for the orders of a sweep that are due again. It also reports whether the sweep has reached an order that is
// newer than itself, after which there can be no older ones.
func (s *schedule) takeDue(orders []port.Order) (taken []port.Order, reachedNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, order := range orders {
		t, known := s.turns[keyOf(order)]
		reachedNew = !known || t.taken == s.sweeps
		if !known {
			continue
		}
		if !t.due.IsZero() && !t.due.After(now) {
			t.due, taken = time.Time{}, append(taken, order)
		}
		t.seen = s.sweeps
		s.turns[keyOf(order)] = t
	}
	return taken, reachedNew
}

// putOff ends the carrying of some orders.
func (s *schedule) putOff(orders []port.Order, b backoff) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, order := range orders {
		t := s.turns[keyOf(order)]
		t.wait = min(max(2*t.wait, b.first), b.longest)
		t.due = now.Add(t.wait)
		s.turns[keyOf(order)] = t
		s.expect(t.due)
	}
}

func (s *schedule) expect(due time.Time) {
	if !due.IsZero() && (s.next.IsZero() || due.Before(s.next)) {
		s.next = due
		s.changed.raise()
	}
}

// awaitDue waits until some order is due, and reports false if the context ends first.
func (s *schedule) awaitDue(ctx context.Context) bool {
	for {
		s.mu.Lock()
		next := s.next
		s.mu.Unlock()
		var due <-chan time.Time
		if !next.IsZero() {
			due = time.After(time.Until(next))
		}
		select {
		case <-due:
			return ctx.Err() == nil
		case <-s.changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (s *schedule) beginSweep() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweeps++
	return s.sweeps
}

func (s *schedule) endSweep(sweep uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.turns, func(_ orderKey, t turn) bool { return t.seen < sweep && !t.due.IsZero() })
	s.next = time.Time{}
	for _, t := range s.turns {
		s.expect(t.due)
	}
}
