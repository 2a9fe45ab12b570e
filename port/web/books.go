package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/internal/reply"
)

// pagePatience is how long a page of the listing is asked for again. A service that is down for longer may come back with other
// books, so its listing begins again.
const pagePatience = 5 * time.Second

// Books implements connector.Outside, by reading the service's whole listing.
func (s *Service) Books(ctx context.Context, inquiry connector.Inquiry) (connector.Books, error) {
	return connector.BooksOf(inquiry, func(yield func(connector.Hold, error) bool) {
		for after := (port.ID{}); ; {
			holds, err := s.holdsAfter(ctx, after)
			if err != nil {
				yield(connector.Hold{}, err)
			}
			if len(holds) == 0 {
				return
			}
			for _, hold := range holds {
				if !yield(hold, nil) {
					return
				}
				after = hold.ID
			}
		}
	})
}

func (s *Service) holdsAfter(ctx context.Context, after port.ID) (holds []connector.Hold, _ error) {
	to, query := s.base.JoinPath("holds"), s.base.Query()
	query.Set("after", after.String())
	to.RawQuery = query.Encode()
	var said struct {
		Holds []struct {
			ID    port.ID         `json:"id"`
			State string          `json:"state"`
			Terms json.RawMessage `json:"terms"`
		} `json:"holds"`
	}
	if err := s.get(ctx, to, pagePatience, &said); err != nil {
		return nil, err
	}
	if said.Holds == nil {
		return nil, errors.New(`the reply to GET holds has no list named "holds"; the last one must be []`)
	}
	for _, hold := range said.Holds {
		state, err := reply.ParseState(hold.State)
		if err != nil {
			return nil, fmt.Errorf("the listing of %v: %w", hold.ID, err)
		}
		if hold.ID.Compare(after) <= 0 {
			return nil, fmt.Errorf("the service lists %v after %v, and ids must rise", hold.ID, after)
		}
		holds, after = append(holds, connector.Hold{ID: hold.ID, State: state, Terms: hold.Terms}), hold.ID
	}
	return holds, nil
}
