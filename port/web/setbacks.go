package web

import (
	"slices"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/internal/endpoint"
)

// setback is the last failure of an id, until that has an answer.
type setback struct {
	at  time.Time
	err error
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
	if b := s.setbacks[id]; endpoint.Wait(b.err) > 0 {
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
