package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/wire"
)

const (
	// A longer lag than this is counted as this.
	longestLagMs = 60_000
	catchUpTime  = 30 * time.Second
)

// Following is how far behind the followers of history were. A lag runs from the time of an entry's block, by its
// ledger's clock, until a follower was given the entry.
type Following struct {
	Followers int   `json:"followers"`
	Entries   int64 `json:"entries"`
	P50Ms     int   `json:"p50_lag_ms"`
	P99Ms     int   `json:"p99_lag_ms"`
	LongestMs int   `json:"longest_lag_ms"`
}

func (f *Following) print(out io.Writer) {
	fmt.Fprintf(out, "Followers   %d were given %d entries, behind by p50 %d ms, p99 %d ms and at most %d ms\n",
		f.Followers, f.Entries, f.P50Ms, f.P99Ms, f.LongestMs)
}

// feed is one member's history on one ledger.
type feed struct{ member, ledger string }

type follower struct {
	feed
	commits atomic.Int64
}

// followers stand for the programs with which institutions watch their business. Each has connections of its own, and
// those of one institution share what they know of the consortium.
type followers struct {
	all []*follower
	// commits counts, for each feed that is followed, the commits of which the driver has been told.
	commits map[feed]*atomic.Int64
	// lags counts entries by their lag in milliseconds.
	lags    []atomic.Int64
	stop    context.CancelFunc
	running sync.WaitGroup
}

// startFollowers gives each institution's followers to the ledgers in turn.
func (d *driver) startFollowers(ctx context.Context) *followers {
	ctx, stop := context.WithCancel(ctx)
	fs := &followers{commits: map[feed]*atomic.Int64{}, lags: make([]atomic.Int64, longestLagMs+1), stop: stop}
	for _, member := range workload.Institutions {
		trust := d.network.Client.Trust().Clone()
		for range d.options.Followers {
			f := &follower{feed: feed{member, d.network.ledgers[len(fs.all)%len(d.network.ledgers)]}}
			fs.all, fs.commits[f.feed] = append(fs.all, f), new(atomic.Int64)
			fs.running.Go(func() {
				c := client.New(client.Config{Trust: trust})
				defer c.Close()
				if err := fs.follow(ctx, c, d.network.Signer(member), f); ctx.Err() == nil {
					d.trouble(fmt.Errorf("a follower of %s on %s stopped: %w", f.member, f.ledger, err))
				}
			})
		}
	}
	return fs
}

func (fs *followers) follow(ctx context.Context, c *client.Client, signer client.Signer, f *follower) error {
	for entry, err := range c.History(ctx, signer, f.ledger, client.Range{Follow: true}) {
		if err != nil {
			return err
		}
		fs.lags[min(max(time.Now().UnixMilli()-entry.Header().TimeMs, 0), longestLagMs)].Add(1)
		if entry.GetOutcome().GetStatus() == wire.Status_STATUS_COMMITTED {
			f.commits.Add(1)
		}
	}
	return errors.New("its history ended")
}

// expect notes a commit that its signers' followers must be given.
func (fs *followers) expect(outcome *client.Outcome) {
	for _, signer := range outcome.Signers {
		if commits := fs.commits[feed{signer, outcome.Statement.Header().Ledger}]; commits != nil {
			commits.Add(1)
		}
	}
}

// finish waits until every follower has had its commits, and stops them all.
func (fs *followers) finish(ctx context.Context) (*Following, error) {
	ctx, cancel := within(ctx, catchUpTime, "giving every follower its commits")
	defer cancel()
	behind := func(f *follower) bool { return f.commits.Load() < fs.commits[f.feed].Load() }
	var err error
	for err == nil && slices.ContainsFunc(fs.all, behind) {
		if !sleep(ctx, sampleEvery) {
			err = context.Cause(ctx)
		}
	}
	fs.stop()
	fs.running.Wait()
	return fs.summary(), err
}

func (fs *followers) summary() *Following {
	if len(fs.all) == 0 {
		return nil
	}
	upTo := make([]int64, len(fs.lags))
	f := &Following{Followers: len(fs.all)}
	for ms := range fs.lags {
		f.Entries += fs.lags[ms].Load()
		upTo[ms] = f.Entries
	}
	f.P50Ms, _ = slices.BinarySearch(upTo, f.Entries-f.Entries/2)
	f.P99Ms, _ = slices.BinarySearch(upTo, f.Entries-f.Entries/100)
	f.LongestMs, _ = slices.BinarySearch(upTo, f.Entries)
	return f
}
