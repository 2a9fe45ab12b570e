// Package watch asks validators how their ledgers are doing. What one says is not certified, so all seven are asked.
package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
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

// Witness is a validator that is up to date, with what it said.
type Witness struct {
	*wire.Inspection
	Validator *client.Validator
}

// Inspect returns the inspection of a validator that is as far on as some honest one.
func Inspect(ctx context.Context, c *client.Client, signer client.Signer, ledger string) (Witness, error) {
	replies, err := askAll(ctx, c, ledger, limits.Quorum, func(v *client.Validator, ctx context.Context) (*wire.Inspection, error) {
		return v.Inspect(ctx, signer)
	})
	var witnesses []Witness
	for _, reply := range replies {
		if err = cmp.Or(err, reply.err); reply.err == nil {
			witnesses = append(witnesses, Witness{reply.value, reply.from})
		}
	}
	if len(witnesses) == 0 {
		return Witness{}, fmt.Errorf("no validator of %s answered: %w", ledger, err)
	}
	return thirdHighest(witnesses, func(a, b Witness) int {
		return cmp.Or(cmp.Compare(a.NextProposal, b.NextProposal), cmp.Compare(a.Height, b.Height))
	}), nil
}

// thirdHighest passes over whatever two liars may claim. Of fewer than three items it returns the lowest.
func thirdHighest[T any](items []T, compare func(a, b T) int) T {
	slices.SortFunc(items, compare)
	return items[max(0, len(items)-1-limits.Faulty)]
}
