package api

import (
	"context"
	"sync"
)

// turns lets one request at a time do something costly. Each key has one place in the line, so a request waits for at
// most one of each other member's.
type turns struct {
	floor  place
	places places
}

func newTurns() *turns { return &turns{floor: make(place, 1)} }

func (t *turns) take(ctx context.Context, key []byte, work func() error) error {
	return t.places.of(string(key)).occupy(ctx, func() error { return t.floor.occupy(ctx, work) })
}

// places has a place for each key.
type places struct{ byKey sync.Map }

func (p *places) of(key string) place {
	found, _ := p.byKey.LoadOrStore(key, make(place, 1))
	return found.(place)
}

// place has room for one.
type place chan struct{}

func (p place) occupy(ctx context.Context, work func() error) error {
	select {
	case p <- struct{}{}:
		defer func() { <-p }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
