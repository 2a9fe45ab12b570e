package web

import (
	"bytes"
	"context"
	"fmt"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/internal/endpoint"
)

// A URL may come to lead to another service, or to a copy that has lost commits, and no request need fail for that.

// checkPlace fails unless the service still has the place that it had at first.
func (s *Service) checkPlace(ctx context.Context) error {
	found, err := s.Place(ctx)
	if first := s.place.Load(); err == nil && !bytes.Equal(found, *first) {
		err = fmt.Errorf(`%w: it had the place "%x", and now says "%x"`, connector.ErrOtherPlace, *first, found)
	}
	if err == nil {
		return nil
	}
	if !endpoint.IsLimit(err) {
		s.breaks.Add(1)
	}
	return fmt.Errorf("%w: %w", connector.ErrUnreachable, err)
}

// Breaks implements connector.Watched.
func (s *Service) Breaks() uint64 { return s.breaks.Load() }

// noteHolds keeps the highest id that has been held, which is the first that a service would lose.
func (s *Service) noteHolds(answers []port.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, answer := range answers {
		if answer.State == port.Held && answer.ID.Compare(s.newest) > 0 {
			s.newest = answer.ID
		}
	}
}

func (s *Service) newestHold() port.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

// checkMemory counts a break if the service has forgotten an id that it had held.
func (s *Service) checkMemory(ctx context.Context, held port.ID) error {
	if held.Count() == 0 {
		return nil
	}
	holds, err := s.holdsAfter(ctx, port.NewID(held.Series(), held.Count()-1))
	if err != nil || len(holds) > 0 && holds[0].ID == held {
		return err
	}
	s.breaks.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest = port.ID{}
	return nil
}

// CheckRefusal fails unless the service refuses an order that is for another place. Only that keeps a balancer in front of two
// services from mixing them up. The order cancels an id that no ledger draws.
func (s *Service) CheckRefusal(ctx context.Context) error {
	if err := s.checkPlace(ctx); err != nil {
		return err
	}
	other := append([]byte("not "), *s.place.Load()...)
	order := port.Order{Verb: port.Cancel, ID: port.NewID(1<<64-1, 0)}
	if answer, err := s.send(ctx, other, order, false); err == nil {
		return fmt.Errorf("it has answered a cancel for the place %x with %v", other, answer.State)
	}
	return s.checkPlace(ctx)
}
