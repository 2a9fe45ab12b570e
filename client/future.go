package client

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/wire"
)

// future turns a callback from one ledger's loop into something to wait for.
type future[T any] struct {
	client *Client
	ledger string
	call   *wire.Call // if it is for one
	done   chan struct{}
	value  T
	err    error
}

func newFuture[T any](client *Client, ledger string) *future[T] {
	return &future[T]{client: client, ledger: ledger, done: make(chan struct{})}
}

func (f *future[T]) resolve(value T, err error) {
	f.value, f.err = value, err
	close(f.done)
}

func (f *future[T]) wait(ctx context.Context) (T, error) {
	select {
	case <-f.done:
	case <-ctx.Done():
	}
	select {
	case <-f.done:
		return f.value, f.err
	default:
		var none T
		return none, unknown(CodePending, f.ledger, f.client.explain(f.ledger, context.Cause(ctx))).about(f.call)
	}
}

// explain adds to a cause what has gone wrong with a ledger's connections, if anything.
func (c *Client) explain(ledger string, cause error) error {
	explained := make(chan error, 1)
	if c.post(ledger, func(r *route, _ time.Time) { explained <- r.explain(cause) }) != nil {
		return cause
	}
	return <-explained
}

func (r *route) explain(cause error) error {
	if trouble := r.courier.Trouble(); trouble != nil {
		return fmt.Errorf("%w; %v", cause, trouble) //nolint:errorlint // Callers test for the cause, not for one connection's failure.
	}
	return cause
}
