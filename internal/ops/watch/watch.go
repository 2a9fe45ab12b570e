// Package watch asks validators how their ledgers are doing. What one says is not certified, so all are asked.
package watch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

const patience = 2 * time.Second

// reply is what one validator said.
type reply[T any] struct {
	from  *client.Validator
	value T
	err   error
}

// How many answers are enough.
var (
	everyone = (*wire.ValidatorSet).Seats
	aQuorum  = (*wire.ValidatorSet).Quorum
)

// askAll asks every validator, and stops waiting for the rest once enough have answered. It returns the set that it asked.
func askAll[T any](
	ctx context.Context, c *client.Client, ledger string, enough func(*wire.ValidatorSet) int,
	ask func(*client.Validator, context.Context) (T, error),
) (*wire.ValidatorSet, []reply[T], error) {
	return askAllWithin(ctx, c, ledger, patience, enough, ask)
}

func askAllWithin[T any](
	ctx context.Context, c *client.Client, ledger string, patience time.Duration, enough func(*wire.ValidatorSet) int,
	ask func(*client.Validator, context.Context) (T, error),
) (*wire.ValidatorSet, []reply[T], error) {
	validators, err := c.LatestValidators(ledger)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := client.Within(ctx, patience, validators...)
	defer cancel()
	replies := make([]reply[T], len(validators))
	var asking sync.WaitGroup
	var answered atomic.Int32
	for seat, validator := range validators {
		asking.Go(func() {
			value, err := ask(validator, ctx)
			replies[seat] = reply[T]{validator, value, err}
			if err == nil && answered.Add(1) == int32(enough(validator.Set())) {
				cancel()
			}
		})
	}
	asking.Wait()
	return validators[0].Set(), replies, nil
}

// highestHonest passes over whatever a set's liars may claim. Of no more items than there may be liars, it returns the lowest.
func highestHonest[T any](set *wire.ValidatorSet, items []T, compare func(a, b T) int) T {
	slices.SortFunc(items, compare)
	return items[max(0, len(items)-1-set.Faulty())]
}
