package watch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

// stragglerPatience is how long other ledgers are awaited once one has known the call.
const stragglerPatience = time.Second

// Find asks every ledger for an id of the asker's, of any of that ledger's members, or of any of the former members, and returns
// the calls that the asker may see, newest first. It fails only if it found none and a ledger did not answer.
func Find(ctx context.Context, c *client.Client, asker client.Signer, former []string, id string) ([]*client.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		found   []*client.Outcome
		failure error
	)
	note := func(outcome *client.Outcome, err error) {
		mu.Lock()
		defer mu.Unlock()
		if failure = cmp.Or(failure, err); err == nil && outcome.Status != wire.Status_STATUS_UNKNOWN {
			found = append(found, outcome)
			time.AfterFunc(stragglerPatience, cancel)
		}
	}
	for _, ledger := range c.Trust().Ledgers() {
		asking.Go(func() {
			submitters := append([]string{asker.Name}, former...)
			charter, err := Charter(ctx, c, asker, ledger)
			if err != nil && !errors.Is(err, client.ErrRejected) { // The questions below say why an asker is turned away.
				note(nil, &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: ledger, Reason: err.Error()})
			}
			for _, member := range charter.GetMembers() {
				submitters = append(submitters, member.Name)
			}
			slices.Sort(submitters)
			for _, submitter := range slices.Compact(submitters) {
				asking.Go(func() { note(c.Status(ctx, asker, ledger, submitter, id)) })
			}
		})
	}
	asking.Wait()
	if len(found) == 0 {
		return nil, failure
	}
	slices.SortFunc(found, func(a, b *client.Outcome) int { return cmp.Compare(b.StartedMs, a.StartedMs) })
	return found, nil
}
