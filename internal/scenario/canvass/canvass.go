// Package canvass asks all the validators of a running ledger the same thing: whether they are at rest, and what they hold. It is
// what the drivers of real processes share, and reaches validators only as any user could.
package canvass

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

const pollEvery = 100 * time.Millisecond

// Ledger is one ledger, as an auditor sees it.
type Ledger struct {
	Name    string
	Client  *client.Client
	Auditor client.Signer
}

// Seats has each validator's inspection of itself, or nil if it gave none.
type Seats []*wire.Inspection

// Inspect asks every validator at once.
func (l Ledger) Inspect(ctx context.Context) (Seats, error) {
	validators, err := l.Client.Validators(l.Name)
	if err != nil {
		return nil, err
	}
	return Each(validators, func(_ int, v *client.Validator) (*wire.Inspection, error) {
		inspection, err := v.Inspect(ctx, l.Auditor)
		if err != nil {
			return nil, fmt.Errorf("inspecting %s: %w", v.Name, err)
		}
		return inspection, nil
	})
}

// InFlight adds up the holds and the unfinished trees of all the seats. A ledger is at rest if it has none, and no Disagreement.
func (seats Seats) InFlight() (count int) {
	for _, seat := range seats {
		count += int(seat.Undecided + seat.Unacknowledged)
		for _, root := range seat.Roots {
			count += Total(root.All)
		}
	}
	return count
}

// Total counts holds of every kind.
func Total(holds *wire.HoldCounts) int {
	return int(holds.GetLocks() + holds.GetInserts() + holds.GetReservations())
}

// Disagreement is nil if all the seats are at one block, with one state.
func (seats Seats) Disagreement() error {
	first := seats[0]
	for seat, other := range seats {
		if other.Height != first.Height || !bytes.Equal(other.StateDigest, first.StateDigest) {
			return fmt.Errorf("%s: seat 0 is at block %d with digest %.4x, and seat %d at block %d with %.4x",
				first.Ledger, first.Height, first.StateDigest, seat, other.Height, other.StateDigest)
		}
	}
	return nil
}

// Keepers returns the validators and then the observers, once each of those has every block that a validator has now.
func (l Ledger) Keepers(ctx context.Context, patience time.Duration) ([]*client.Validator, error) {
	validators, err := l.Client.Validators(l.Name)
	if err != nil {
		return nil, err
	}
	wanted, err := validators[0].Health(ctx)
	if err != nil || len(wanted.Observers) == 0 {
		return validators, err
	}
	observers, err := l.Client.Observers(ctx, l.Name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, observer := range observers {
		for health, _ := observer.Health(ctx); health.GetHeight() < wanted.Height; health, _ = observer.Health(ctx) {
			if ctx.Err() != nil {
				return nil, fmt.Errorf("observer %s has not reached block %d", observer.Name, wanted.Height)
			}
			time.Sleep(pollEvery)
		}
	}
	return slices.Concat(validators, observers), nil
}

// Export reads every key from all the keepers at once. Each one's keys come in order, and begin with the ledger's name.
func (l Ledger) Export(ctx context.Context, keepers []*client.Validator, yield func(keeper int, key string, value []byte)) error {
	_, err := Each(keepers, func(i int, v *client.Validator) (none struct{}, _ error) {
		err := v.Export(ctx, l.Auditor, func(key string, value []byte) error {
			yield(i, l.Name+"/"+key, value)
			return nil
		})
		if err != nil {
			return none, fmt.Errorf("reading the state of %s from %s: %w", l.Name, v.Name, err)
		}
		return none, nil
	})
	return err
}

// Each works on all the items at once, and returns the first one's error that has any.
func Each[Item, Result any](items []Item, work func(int, Item) (Result, error)) ([]Result, error) {
	results, errs := make([]Result, len(items)), make([]error, len(items))
	var working sync.WaitGroup
	for i, item := range items {
		working.Go(func() { results[i], errs[i] = work(i, item) })
	}
	working.Wait()
	return results, cmp.Or(errs...)
}

// Download copies a page of a validator's admin port.
func Download(ctx context.Context, url string, to io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	_, err = io.Copy(to, response.Body)
	return err
}
