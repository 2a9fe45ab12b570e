package inmemory

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

var (
	overloadMix     = flag.String("overload-mix", "hot-row", "the named workload")
	overloadSeed    = flag.Uint64("overload-seed", 1, "of the load and the stalls")
	overloadRate    = flag.Float64("overload-rate", 40, "deals a second")
	overloadSteps   = flag.Uint("overload-steps", 600, "a block's budget")
	overloadSeconds = flag.Int("overload-seconds", 20, "how long the load lasts")
)

const overloadBlockMs = 200

// overload is the standard mix on ledgers that have too small a budget, and whose blocks and links stall.
type overload struct {
	*Run
	t      *testing.T
	random *rand.Rand
	lines  map[string]*workload.Line
	// waiting are the calls that each ledger has yet to get.
	waiting map[string][][]byte
	// stalledUntil has a round for each link. The link from a ledger to itself stands for its blocks.
	stalledUntil map[[2]string]int64
	twins        map[string]*testbed.Ledger
	outcomes     map[string]int
	// longestWaitMs is that of any reader for its lock.
	longestWaitMs int64
}

// Each ledger has a twin with threads, which is restored from a checkpoint before every block.
func TestARestartChangesNothingInDeepOverload(t *testing.T) {
	t.Parallel()
	o := newOverload(t)
	for !o.AllSent() {
		for i, payload := range o.NextPayloads() {
			l := o.Ledgers[i]
			o.waiting[l.Name] = append(o.waiting[l.Name], payload.Calls...)
			if o.stalls(l, l) {
				continue
			}
			payload.Calls, o.waiting[l.Name] = o.waiting[l.Name], nil
			payload.Deliveries = l.Undelivered(slices.DeleteFunc(slices.Clone(o.Ledgers), func(from *testbed.Ledger) bool {
				return from == l || o.stalls(from, l)
			}))
			o.execute(l, payload)
		}
	}
	t.Logf("%v, and a reader waited for %d ms", o.outcomes, o.longestWaitMs)
	for _, code := range []string{"", contract.Conflict, contract.Deadline, contract.Overloaded} {
		require.Positive(t, o.outcomes[code], "no outcome had the code %q", code)
	}
	require.Greater(t, o.longestWaitMs, int64(limits.CheckpointEveryMs))
}

func newOverload(t *testing.T) *overload {
	o := &overload{
		t: t, random: rand.New(rand.NewPCG(*overloadSeed, 0)), lines: map[string]*workload.Line{}, waiting: map[string][][]byte{},
		stalledUntil: map[[2]string]int64{}, twins: map[string]*testbed.Ledger{}, outcomes: map[string]int{},
	}
	mix, err := workload.Lookup(*overloadMix)
	require.NoError(t, err)
	mix.Rate, mix.Duration, mix.Seed, mix.Accounts = *overloadRate, time.Duration(*overloadSeconds)*time.Second, *overloadSeed, 100
	load, err := mix.Generate()
	require.NoError(t, err)
	for line, err := range load.Lines {
		require.NoError(t, err)
		kept := *line
		o.lines[strings.Join(line.Signers, " ")+line.ID] = &kept
	}
	config := ConfigOf(load.Genesis)
	for i := range config.Ledgers {
		config.Ledgers[i].Limits = &wire.Limits{BlockSteps: uint32(*overloadSteps)}
	}
	o.Run, err = Prepare(config, load.Lines, overloadBlockMs)
	require.NoError(t, err)
	for _, l := range o.Ledgers {
		threaded := l.Config
		threaded.Crew = testbed.Crew{Size: 3, Shuffle: rand.NewPCG(*overloadSeed, 1)}
		o.twins[l.Name], err = l.Replica(threaded)
		require.NoError(t, err)
	}
	return o
}

func (o *overload) stalls(from, to *testbed.Ledger) bool {
	const oneIn, longestMs = 10, 1500
	link := [2]string{from.Name, to.Name}
	if o.round > o.stalledUntil[link] && o.random.IntN(oneIn) == 0 {
		o.stalledUntil[link] = o.round + o.random.Int64N(longestMs/overloadBlockMs)
	}
	return o.round < o.stalledUntil[link]
}

func (o *overload) execute(l *testbed.Ledger, payload *wire.Payload) {
	twin := o.twins[l.Name]
	result, err := l.Execute(payload)
	require.NoError(o.t, err)
	_, err = twin.Repeat(payload, result)
	require.NoError(o.t, err)
	require.NoError(o.t, l.CheckRestored())
	twin.Ledger, err = ledger.Restore(twin.Config, twin.Save())
	require.NoError(o.t, err)

	for _, leaf := range result.Leaves {
		if outcome := leaf.GetOutcome(); outcome != nil {
			o.outcomes[outcome.Fault.GetCode()]++
			o.retry(outcome)
		}
	}
	for _, h := range l.Holds("", "") {
		if h.Queued && h.Mode == "shared" {
			o.longestWaitMs = max(o.longestWaitMs, h.AgeMs)
		}
	}
}

func (o *overload) retry(outcome *wire.Outcome) {
	if outcome.Status == wire.Status_STATUS_REFUSED {
		line := o.lines[strings.Join(outcome.Signers, " ")+outcome.Id]
		root := workload.LedgerOf(line.Call)
		o.waiting[root] = append(o.waiting[root], signLine(line, outcome.Attempt+1))
	}
}
