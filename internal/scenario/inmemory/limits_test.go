package inmemory_test

import (
	"flag"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/scenario/inmemory"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

var (
	hopMs    = flag.Int64("hop-ms", 170, "the time between two blocks, of which a deal takes seven")
	duration = flag.Duration("duration", 2*time.Second, "how long the load lasts")
	mixName  = flag.String("name", "standard", "the named workload")
	seed     = flag.Uint64("seed", 1, "of the load")
)

// With -v this prints how much of the limits was used. One block in each hop is the worst case for a block's budget.
func TestDefaultLimitsCarryTenThousandDealsASecondOverSlowLinks(t *testing.T) {
	mix, err := workload.Lookup(*mixName)
	if err != nil {
		t.Fatal(err)
	}
	mix.Rate, mix.Duration, mix.Seed, mix.Accounts = 10_000, *duration, *seed, 10_000
	load, err := mix.Generate()
	if err != nil {
		t.Fatal(err)
	}
	run, err := inmemory.Prepare(inmemory.ConfigOf(load.Genesis), load.Lines, *hopMs)
	if err != nil {
		t.Fatal(err)
	}
	used := usage{hops: map[int64]int{}}
	for used.decided < run.Calls {
		for i, payload := range run.NextPayloads() {
			used.execute(t, run.Ledgers[i], payload)
		}
	}
	t.Logf("%+v", used)
	if fewest := used.hops[5]; fewest < run.Calls*97/100 {
		t.Errorf("only %d of %d calls were decided in the five hops that a deal needs", fewest, run.Calls)
	}
}

type usage struct {
	// The most steps of a block, and the most locks that one foreign root had on title.
	steps, locks     int
	decided, wounded int
	// hops counts the commits by how many blocks their decisions took.
	hops map[int64]int
}

func (u *usage) execute(t *testing.T, l *testbed.Ledger, payload *wire.Payload) {
	result, err := l.Execute(payload)
	if err != nil {
		t.Fatal(err)
	}
	u.steps = max(u.steps, result.Steps)
	for _, root := range l.Inspect().Roots {
		if root.Root != l.Name && l.Name == workload.Title {
			u.locks = max(u.locks, int(root.All.Locks))
		}
	}
	for _, leaf := range result.Leaves {
		outcome := leaf.GetOutcome()
		hops := (outcome.GetDecidedMs() - outcome.GetStartedMs()) / *hopMs
		switch {
		case outcome == nil:
			continue
		case outcome.Fault.GetCause() == string(reason.Wounded): // One of two sales of a cargo.
			u.wounded++
		case outcome.Status == wire.Status_STATUS_REFUSED:
			t.Fatalf("after %d hops, and with %+v: %v", hops, u, outcome.Fault)
		case outcome.Fault == nil:
			u.hops[hops]++
		}
		u.decided++
	}
}
