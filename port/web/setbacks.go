package web

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"harbourline.example/calltree/port"
)

// longestWait bounds what Retry-After can ask for, so that a mistake does not strand an order.
const longestWait = 5 * time.Minute

// statusError is a reply that is no answer.
type statusError struct {
	what   string
	status int
	// notBefore is from Retry-After, if that was given.
	notBefore time.Time
}

func (e *statusError) Error() string {
	return fmt.Sprintf("%s has status %d, and only 200 is an answer", e.what, e.status)
}

// passes reports whether the status is one that a service gives while it is down or overloaded.
func (e *statusError) passes() bool {
	return slices.Contains([]int{
		http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
	}, e.status)
}

func retryAfter(header string) time.Time {
	var wait time.Duration
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(header); err == nil {
		wait = time.Until(date)
	}
	return time.Now().Add(min(wait, longestWait))
}

// setback is the last failure of an id, until that has an answer.
type setback struct {
	at  time.Time
	err error
}

// stands reports whether the service has asked to be left alone for longer.
func (b setback) stands() bool {
	refusal, ok := errors.AsType[*statusError](b.err)
	return ok && time.Now().Before(refusal.notBefore)
}

// setBack takes the result of a request. The zero id stands for the service as a whole.
func (s *Service) setBack(id port.ID, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.setbacks, id)
	if err != nil {
		s.setbacks[id] = setback{time.Now(), err}
	}
}

// standing returns the refusal for whose sake an id must not be sent yet, or nil.
func (s *Service) standing(id port.ID) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.setbacks[id]; b.stands() {
		return b.err
	}
	return nil
}

// inTurn puts the orders that failed most lately last, so that those which hang cannot use up every page's time.
func (s *Service) inTurn(orders []port.Order) []port.Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(orders),
		func(a, b port.Order) int { return s.setbacks[a.ID].at.Compare(s.setbacks[b.ID].at) })
}
