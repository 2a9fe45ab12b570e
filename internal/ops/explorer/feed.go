package explorer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

const (
	listedDeals = 40
	// lookBack is how many blocks before the present a feed begins.
	lookBack = 300
	// A feed that has read allowance entries within rest rests for as long, and then skips to the present. History
	// comes from seven validators with proofs, so following all of a busy ledger would slow it.
	allowance = 600
	rest      = 3 * time.Second
	// pace lets several blocks share one round of requests.
	pace = 300 * time.Millisecond
)

// feed follows the outcomes that the viewer may see on one root ledger.
type feed struct {
	client *client.Client
	viewer client.Signer
	ledger string
	meter  meter
	// seesAll is set once the ledger has shown the viewer something that is only for auditors.
	seesAll atomic.Bool
	rested  bool

	mu              sync.Mutex
	deals, failures []*client.Outcome
}

// follow reads history until that fails or has to rest.
func (f *feed) follow(ctx context.Context) {
	witness, err := watch.Inspect(ctx, f.client, f.viewer, f.ledger)
	if err != nil {
		return
	}
	// No tree has this root, so the answer tells only whether the viewer may ask.
	_, err = witness.Validator.Holds(ctx, f.viewer, "", "/")
	if err != nil && !errors.Is(err, client.ErrRejected) {
		return
	}
	f.seesAll.Store(err == nil)
	span := client.Range{From: client.Cursor{Height: witness.Height + 1}, Follow: true, Pace: pace, Everyone: err == nil}
	if !f.rested {
		span.From.Height -= min(span.From.Height, lookBack)
	}
	f.meter.resume(time.Now().UnixMilli())
	err = f.read(ctx, span)
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodePruned {
		span.From = client.Cursor{}
		err = f.read(ctx, span)
	}
	if err == nil {
		f.rested = true
		time.Sleep(rest)
	}
}

// read returns nil when it has used up its allowance.
func (f *feed) read(ctx context.Context, span client.Range) error {
	var count int
	var since time.Time
	block := &wire.Header{}
	for entry, err := range f.client.History(ctx, f.viewer, f.ledger, span) {
		if err != nil {
			return err
		}
		if count++; time.Since(since) > rest {
			count, since = 0, time.Now()
		}
		if count > allowance && entry.Header().Height > block.Height {
			break
		}
		if block = entry.Header(); entry.GetOutcome() != nil {
			f.add(&client.Outcome{Outcome: entry.GetOutcome(), Statement: entry.Statement})
		}
	}
	f.meter.pause(min(block.TimeMs, time.Now().UnixMilli())) // A ledger whose clocks are ahead may yet set its time back.
	return nil
}

func (f *feed) add(outcome *client.Outcome) {
	failed := outcome.Fault != nil && !outcome.DryRun
	if outcome.Status != wire.Status_STATUS_REHEARSED && !outcome.DryRun {
		f.meter.add(sample{atMs: outcome.Statement.Header().TimeMs, tookMs: took(outcome), failed: failed})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.deals = newest(append(f.deals, outcome), listedDeals); failed {
		f.failures = newest(append(f.failures, outcome), listedDeals)
	}
}

func (f *feed) recent() (deals, failures []*client.Outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.deals, f.failures
}

// latest returns as many outcomes as are listed, newest first.
func latest(outcomes []*client.Outcome) []*client.Outcome {
	slices.SortStableFunc(outcomes, func(a, b *client.Outcome) int {
		return cmp.Compare(a.Statement.Header().TimeMs, b.Statement.Header().TimeMs)
	})
	outcomes = newest(outcomes, listedDeals)
	slices.Reverse(outcomes)
	return outcomes
}
