package watch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// stragglerPatience is how long other ledgers are awaited once one has known the call.
const stragglerPatience = time.Second

// Find asks every ledger for an id of the asker's, or of any of the submitters, and returns the calls that the asker may
// see, newest first. It fails only if it found none and a ledger did not answer.
func Find(ctx context.Context, c *client.Client, asker client.Signer, submitters []string, id string) ([]*client.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		found   []*client.Outcome
		failure error
	)
	for _, submitter := range slices.Compact(slices.Sorted(slices.Values(append([]string{asker.Name}, submitters...)))) {
		for _, ledger := range c.Trust().Ledgers() {
			asking.Go(func() {
				outcome, err := c.Status(ctx, asker, ledger, submitter, id)
				mu.Lock()
				defer mu.Unlock()
				if failure = cmp.Or(failure, err); err == nil && outcome.Status != wire.Status_STATUS_UNKNOWN {
					found = append(found, outcome)
					time.AfterFunc(stragglerPatience, cancel)
				}
			})
		}
	}
	asking.Wait()
	if len(found) == 0 {
		return nil, failure
	}
	slices.SortFunc(found, func(a, b *client.Outcome) int { return cmp.Compare(b.StartedMs, a.StartedMs) })
	return found, nil
}
