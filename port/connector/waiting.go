package connector

import (
	"context"
	"time"
)

// signal wakes one waiter, now or when it next waits.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// slots bounds how many things happen at once, by its capacity.
type slots chan struct{}

// take reports false if the context has ended.
func (s slots) take(ctx context.Context) bool {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (s slots) free() { <-s }

func sleep(ctx context.Context, pause time.Duration) {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
}
