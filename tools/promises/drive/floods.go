package drive

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
)

const (
	// A seat leaps once it has missed 8 MiB of changes after the next checkpoint, which may take 16 MiB.
	ballastCalls, ballastBytes = 1600, 20_000
	checkpointWithin           = 13 * time.Second
)

// floods has a killed seat and a paused one miss so much that they leap over it, and then needs both for a quorum. After that,
// validators are restarted in the midst of a deep overload.
func (a *author) floods() []beat {
	const lasts = 3 * time.Second
	l := shuffled(a, ledgers...)
	restarts := []beat{
		a.beat(lasts), a.beat(lasts/3, "kill "+l[0]+" all", "kill "+l[1]+" leader", "restart "+l[2]+" leader", "wipe "+l[3]+" 3"),
		a.mend(), a.beat(lasts/3, each("kill %s leader", l[1:]...)...), a.mend(),
	}
	ballast := func(calls int) beat {
		return beat{then: func(r *run, ctx context.Context) error { return r.addBallast(ctx, a, l[0], calls) }}
	}
	return []beat{
		ballast(ballastCalls / 20), {rest: checkpointWithin}, // Changes are kept only from a busy checkpoint on.
		a.beat(0, "kill "+l[0]+" 5", "pause "+l[0]+" 6"), ballast(ballastCalls), {rest: checkpointWithin},
		{commands: []string{"recover " + l[0]}, then: func(r *run, ctx context.Context) error { return r.awaitLeap(ctx, l[0]) }},
		a.beat(3*lasts, "kill "+l[0]+" 0", "kill "+l[0]+" 1"), a.mend(),
		flooded(restarts...),
	}
}

// addBallast writes records that cannot be compressed.
func (r *run) addBallast(ctx context.Context, a *author, ledger string, calls int) error {
	var group errgroup.Group
	group.SetLimit(16)
	for range calls {
		var text []byte
		for len(text) < ballastBytes {
			text = strconv.AppendUint(text, a.Uint64(), 36)
		}
		call := a.call(&segment{ledger, []step{{Op: "put", Key: a.label(), Label: string(text)}}})
		group.Go(func() error {
			r.send(ctx, r.main, call, client.DefaultPatience)
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (r *run) awaitLeap(ctx context.Context, ledger string) error {
	leapt := func(folder string) bool {
		return bytes.Contains(must(os.ReadFile(must(filepath.Glob(filepath.Join(folder, "*log")))[0])), []byte("leaping over"))
	}
	return drain(ctx, func(context.Context) error {
		if !slices.ContainsFunc(r.folders(ledger), leapt) {
			return fmt.Errorf("no validator of %s has leapt", ledger)
		}
		return nil
	})
}
