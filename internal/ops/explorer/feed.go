package explorer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

const (
	// A feed that has read allowance entries within rest rests for as long, and then skips to the present. History
	// comes from seven validators with proofs, so following all of a busy ledger would slow it.
	allowance = 600
	rest      = 3 * time.Second
	// pace lets several blocks share one round of requests.
	pace = 300 * time.Millisecond
	// firstStride is how many blocks a feed first goes back by. Later strides are sized to hold a third of the allowance.
	firstStride = 16
)

// feed follows the outcomes that the viewer may see on one root ledger. While the ledger is not busy it also goes back over
// what it has not read, the newest blocks first, so that what it lacks is always older than what it has.
type feed struct {
	client    *client.Client
	viewer    client.Signer
	ledger    string
	meter     meter
	lists     lists
	standings standings
	// seesAll is set once the ledger has shown the viewer something that is only for auditors.
	seesAll atomic.Bool
	// asked is set once a first question about that has ended, and told once one has been answered.
	asked, told atomic.Bool
	// aheadMs is how far the ledger's clocks are from this machine's, if that is far enough to matter.
	aheadMs atomic.Int64
	// busyUntilMs is when the ledger will have been followed for long enough to show that it is no longer busy.
	busyUntilMs atomic.Int64
	// cuts is the number of the cut that the lists are from after.
	cuts   atomic.Uint32
	stride uint64
}

func newFeed(config Config, ledger string) *feed {
	f := &feed{client: config.Client, viewer: config.Viewer, ledger: ledger, stride: firstStride}
	f.meter.pause(0)
	return f
}

// follow reads history from the present until that fails or has to rest.
func (f *feed) follow(ctx context.Context) {
	ctx, stop := f.untilNextCut(ctx)
	defer stop()
	witness, err := f.askSight(ctx)
	if err != nil {
		return
	}
	f.lists.resume(witness.Height+1, witness.TimeMs)
	f.meter.resume(time.Now().UnixMilli())
	last, busy := f.read(ctx, &wire.Header{Height: witness.Height, TimeMs: witness.TimeMs})
	f.lists.pause(last.Height)
	f.meter.pause(min(last.TimeMs-f.aheadMs.Load(), time.Now().UnixMilli())) // Clocks that are ahead may yet be set back.
	if busy {
		f.busyUntilMs.Store(time.Now().Add(2*rest + beat).UnixMilli())
		time.Sleep(rest)
	}
}

// askSight finds out whether the viewer is an auditor, and returns the validator that has said so.
func (f *feed) askSight(ctx context.Context) (watch.Witness, error) {
	defer f.asked.Store(true)
	witness, err := watch.Inspect(ctx, f.client, f.viewer, f.ledger)
	if err != nil {
		return witness, err
	}
	// No tree has this root, so the answer tells only whether the viewer may ask.
	_, err = witness.Holds(ctx, f.viewer, "", "/")
	if err != nil && !errors.Is(err, client.ErrRejected) {
		return witness, err
	}
	f.seesAll.Store(err == nil)
	f.told.Store(true)
	return witness, nil
}

// untilNextCut has the lists forget the history before the latest cut, whose heights may be used again.
func (f *feed) untilNextCut(ctx context.Context) (context.Context, context.CancelFunc) {
	latest := func() uint32 {
		if cut := watch.LatestCut(f.client.Trust(), f.ledger); cut != nil {
			return cut.Number
		}
		return 0
	}
	cuts := latest()
	if f.cuts.Swap(cuts) != cuts {
		f.lists.forget()
	}
	ctx, stop := context.WithCancel(ctx)
	go everyBeat(ctx, func() {
		if latest() != cuts {
			stop()
		}
	})
	return ctx, stop
}

func (f *feed) cursor(height uint64) client.Cursor {
	return client.Cursor{Height: height, Cuts: f.cuts.Load()}
}

// read follows the blocks after one. It returns the last from which it read anything, and whether it used up its allowance.
func (f *feed) read(ctx context.Context, block *wire.Header) (last *wire.Header, busy bool) {
	var count int
	var since time.Time
	span := client.Range{From: f.cursor(block.Height + 1), Follow: true, Pace: pace, Everyone: f.seesAll.Load()}
	for entry, err := range f.client.History(ctx, f.viewer, f.ledger, span) {
		if err != nil {
			break
		}
		count++
		if time.Since(since) > rest {
			count, since = 0, time.Now()
		}
		if count > allowance && entry.Header().Height > block.Height {
			return block, true
		}
		block = entry.Header()
		f.lists.add(entry)
		if outcome := entry.GetOutcome(); outcome != nil && outcome.Status != wire.Status_STATUS_REHEARSED && !outcome.DryRun {
			f.meter.add(sample{
				atMs: block.TimeMs - f.aheadMs.Load(), tookMs: took(outcome), failed: outcome.Fault != nil,
				local: !crosses(&client.Outcome{Outcome: outcome, Statement: entry.Statement}),
			})
		}
	}
	return block, false
}

// goBack reads unread blocks for as long as the lists want them, up to a beat's share of the allowance.
func (f *feed) goBack(ctx context.Context) {
	const share = allowance / uint64(rest/beat)
	for count := uint64(0); count < share && time.Now().UnixMilli() >= f.busyUntilMs.Load(); {
		from, to := f.lists.wanted(f.stride)
		if from == to {
			return
		}
		entries, err := f.reread(ctx, from, to)
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodePruned {
			f.stride /= 2
			if f.stride > 0 {
				continue
			}
			f.stride = firstStride
			f.lists.giveUpBefore(to)
		}
		if err != nil {
			return
		}
		f.lists.fill(from, to, entries)
		count += uint64(len(entries))
		f.stride = max(1, min(lookBack, 4*f.stride, (to-from)*share/uint64(len(entries)+1)))
	}
}

// reread returns the entries of the blocks from one height until another.
func (f *feed) reread(ctx context.Context, from, to uint64) (entries []client.Entry, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	whole := false
	span := client.Range{From: f.cursor(from), Everyone: f.seesAll.Load(), Reached: func(reached client.Cursor) {
		whole = reached.Height >= to
		if whole {
			cancel()
		}
	}}
	for entry, err := range f.client.History(ctx, f.viewer, f.ledger, span) {
		if whole || err == nil && entry.Header().Height >= to {
			break
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
