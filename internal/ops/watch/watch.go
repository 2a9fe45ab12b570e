// Package watch asks validators how their ledgers are doing. What one says is not certified, so all seven are asked.
package watch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
)

const patience = 2 * time.Second

// reply is what one validator said.
type reply[T any] struct {
	from  *client.Validator
	value T
	err   error
}

// askAll asks every validator, and stops waiting for the rest once enough have answered.
func askAll[T any](
	ctx context.Context, c *client.Client, ledger string, enough int32, ask func(*client.Validator, context.Context) (T, error),
) ([]reply[T], error) {
	validators, err := c.Validators(ledger)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	replies := make([]reply[T], len(validators))
	var asking sync.WaitGroup
	var answered atomic.Int32
	for seat, validator := range validators {
		asking.Go(func() {
			value, err := ask(validator, ctx)
			replies[seat] = reply[T]{validator, value, err}
			if err == nil && answered.Add(1) == enough {
				cancel()
			}
		})
	}
	asking.Wait()
	return replies, nil
}

// thirdHighest passes over whatever two liars may claim. Of fewer than three items it returns the lowest.
func thirdHighest[T any](items []T, compare func(a, b T) int) T {
	slices.SortFunc(items, compare)
	return items[max(0, len(items)-1-limits.Faulty)]
}
