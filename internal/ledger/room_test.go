package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// strandOnB has a root start trees that each run a script on b, and never hears what has become of them.
func (w *world) strandOnB(root, member string, trees int, script func(n int) string) {
	w.cut["b>"+root] = true
	var calls []*wire.Call
	for n := range trees {
		call := w.call(fmt.Sprint(root, member, n), root, "call b [ "+script(n)+" ]")
		call.Signers = []string{member}
		calls = append(calls, call)
	}
	from, b := w.ledger(root), w.ledger("b")
	w.drain(from, payloadOfCalls(calls...))
	w.drain(b, &wire.Payload{Deliveries: []*wire.Delivery{w.pending(from, b)}})
}

func shouting(bytes, times int) func(int) string {
	return func(int) string { return strings.Repeat(fmt.Sprint("shout ", bytes, " "), times) }
}

func TestAllRootsTogetherHaveOneBound(t *testing.T) {
	const pool = 2 << 20
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, "", &wire.Limits{BytesPerRoot: pool})
		w.restarts = restarts
		for _, root := range []string{"a", "c", "d"} {
			for _, member := range []string{"alice", "bob"} {
				w.strandOnB(root, member, 150, shouting(10_000, 1))
			}
		}
		b := w.ledger("b")
		require.Greater(t, b.KeptBytes(), pool)
		require.Less(t, len(b.Save()), pool*13/8)
		w.submit(w.call("own", "b", "put k "+strings.Repeat("x", 60_000)))
		w.wantCommitted("own")
	}
}

func TestARootStrandsItsLocksWhileOthersKeepThePool(t *testing.T) {
	const pool = 32 << 20
	locks := int(limits.WithDefaults(nil).LocksPerRoot)
	var state strings.Builder
	for n := range locks {
		fmt.Fprintf(&state, "b k%d \"v\"\n", n)
	}
	w := newWorld(t, state.String(), &wire.Limits{BytesPerRoot: pool})
	w.strandOnB("a", "bob", 40, shouting(60_000, 16))
	w.strandOnB("c", "bob", 40, shouting(60_000, 16))
	require.Greater(t, w.ledger("b").KeptBytes(), pool)
	require.Less(t, w.ledger("b").KeptBytes(), pool*13/8)
	w.strandOnB("d", "alice", locks, func(n int) string { return fmt.Sprintf("put k%d w", n) })
	require.Len(t, w.ledger("b").Holds("", "d"), locks)
}

func TestAHeavyMemberCannotTakeAllThatIsLeftToItsRoot(t *testing.T) {
	const pool = 2 << 20
	w := newWorld(t, "", &wire.Limits{BytesPerRoot: pool})
	w.strandOnB("a", "bob", 300, shouting(10_000, 1))
	w.strandOnB("c", "bob", 300, shouting(10_000, 1))
	require.Greater(t, w.ledger("b").KeptBytes(), pool)
	require.Less(t, w.ledger("b").KeptBytes(), pool*13/8)
	w.strandOnB("c", "alice", 10, func(n int) string { return fmt.Sprintf("put k%d v", n) })
	require.Len(t, w.ledger("b").Holds("", "c"), 10)
}

func TestSegmentsThatWaitForTheirTurnCannotPassTheBound(t *testing.T) {
	const pool = 1 << 20
	w := newWorld(t, `b page "`+strings.Repeat("x", 60_000)+`"`, &wire.Limits{BytesPerRoot: pool})
	d, b := newRogue(w), w.ledger("b")
	waiting := []*ledgerpb.Call{d.call(d.tree(0), "b/s.run", "spend 500000", 0)}
	for n := range uint64(200) {
		waiting = append(waiting, d.call(d.tree(n+1), "b/s.run", "get page", 0))
	}
	d.start(waiting...)
	w.drain(b, &wire.Payload{})
	require.Greater(t, b.KeptBytes(), pool/2)
	require.Less(t, b.KeptBytes(), pool*21/20+limits.ValueBytes)
}

func TestALargeTreeInDoubtIsCountedInFullAndStoredInPieces(t *testing.T) {
	w := newWorld(t, "", nil)
	a, b := w.ledger("a"), w.ledger("b")
	page := strings.Repeat("x", 60_000)
	var stage, drop strings.Builder
	for n := range 12 {
		fmt.Fprintf(&stage, "copy page b [ put k%d $ ] ", n)
		fmt.Fprintf(&drop, "delete k%d ", n)
	}
	w.submit(w.call("page", "a", "put page "+page))
	w.submit(w.call("big", "a", "call b [ scan none ] "+stage.String()+"call b [ "+drop.String()+"put done v ]"))
	for len(b.Holds("s/done", "")) == 0 {
		w.deliver(b, a)
		require.True(t, w.deliver(a, b))
	}
	w.deliver(b, a)
	w.cut["a>b"] = true
	require.Less(t, len(b.Save()), b.KeptBytes()*21/20)

	w.pass(limits.CheckpointEveryMs + 500)
	stored := func() (sizes []int) {
		b.Store.Scan("#h/", "", func(_ string, value []byte) bool {
			sizes = append(sizes, len(value))
			return true
		})
		return sizes
	}
	require.NotEmpty(t, stored())
	require.LessOrEqual(t, slices.Max(stored()), limits.ParkedPieceBytes)
	require.NoError(t, b.Restart(b.Checkpoint()))
	clear(w.cut)
	w.settle()
	require.Equal(t, map[string]string{"s/done": `"v"`}, b.State())
	require.Empty(t, stored())
}

func TestAllMembersQueriesTogetherHaveOneBound(t *testing.T) {
	config := testbed.Config{Ledgers: []testbed.LedgerConfig{{
		Name: "b", Limits: &wire.Limits{BlockSteps: 1000},
		Contracts: []contract.Definition{{Name: "s", Version: 1, Program: script{1}}},
	}}}
	for n := range 12 {
		config.Members = append(config.Members, fmt.Sprint("m", n))
	}
	b := must(testbed.New(config))[0]
	keys := slices.Repeat([]string{"s/" + strings.Repeat("k", 70)}, limits.QueryItems)
	ask := func(member string, queries int) (refused int) {
		payload := &wire.Payload{Readings: b.Readings(testbed.StartMs)}
		for n := range queries {
			payload.Queries = append(payload.Queries, testbed.SignQuery(&wire.Query{
				Ledger: "b", Signer: member, Nonce: fmt.Appendf(nil, "%016d", n), ExpiresMs: testbed.StartMs + 60_000, Keys: keys,
			}))
		}
		for _, leaf := range must(b.Execute(payload)).Leaves {
			if leaf.GetAnswer().GetFault().GetCause() == string(reason.QueueFull) {
				refused++
			}
		}
		return refused
	}
	for _, member := range config.Members[1:] {
		ask(member, 30)
	}
	require.Less(t, len(b.Save()), 12<<20)
	require.Zero(t, ask("m0", 4))
}

func TestAListOfHoldsDoesNotGrowWithWhatTheirTreeWaitsFor(t *testing.T) {
	const holds = 2000
	w := newWorld(t, "", nil)
	var script strings.Builder
	for n := range holds {
		fmt.Fprintf(&script, "put k%d v ", n)
	}
	for n := range limits.FanOut {
		fmt.Fprintf(&script, "start b/s.a_method_with_a_long_name_%d [ ] ", n)
	}
	w.submit(w.call("wide", "a", script.String()))
	listed := w.ledger("a").Holds("", "")
	require.Len(t, listed, holds)
	require.Less(t, len(listed[0].WaitingFor), 300)
	require.True(t, strings.HasSuffix(listed[0].WaitingFor, ", and 60 more"), listed[0].WaitingFor)
	require.Less(t, testing.AllocsPerRun(3, func() { w.ledger("a").Holds("", "") }), 2.0*holds)
}
