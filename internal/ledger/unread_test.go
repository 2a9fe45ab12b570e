package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// commitAmongDenseVotes has ledger b commit a sale in the block in which it votes for many dry runs, each with every ask that it
// may have. Ledger a has yet to take that block's batches. Those ledgers that are not named stay in format 7.
func commitAmongDenseVotes(t *testing.T, switched ...string) cutWorld {
	t.Parallel()
	w := cutWorld{newWorld(t, "", &wire.Limits{BlockSteps: 50_000_000})}
	w.upgrade(7)
	w.ledgers = w.ledgers[:4]
	for _, name := range switched {
		must(0, w.ledger(name).Upgrade(w.nowMs))
	}
	w.run()
	require.Empty(t, w.enact("b", bobsPort(nil)))
	w.submit(w.call("sale", "b", "put title 1 call a [ put cash 1 ]"))
	w.flow("b", "a")
	var rehearsals []*wire.Call
	for i := range 900 {
		call := w.call(fmt.Sprint("payroll", i), "a", "call b [ "+strings.Repeat("ask x ", limits.PortAsks)+"]")
		call.DryRun = true
		rehearsals = append(rehearsals, call)
	}
	w.submit(rehearsals...)
	w.flow("a", "b")
	w.wantCommitted("sale")
	return w
}

func (w cutWorld) waitingFor(from, to string) (batches [][]byte) {
	return w.pending(w.ledger(from), w.ledger(to)).Batches
}

func TestDenseVotesCostNoCommitOnceEitherLedgerHasSwitched(t *testing.T) {
	for _, switched := range []string{"a", "b", "a b"} {
		t.Run(switched, func(t *testing.T) {
			w := commitAmongDenseVotes(t, strings.Fields(switched)...)
			require.False(t, w.ledger("a").View().WouldLoseCommits(w.waitingFor("b", "a")))
			w.run()
			require.Contains(t, w.ledger("a").State(), "s/cash")
			require.Contains(t, w.log, "b: sale applied everywhere")
			require.NotNil(t, w.outcomes["payroll899"])
			require.Nil(t, w.outcomes["payroll899"].Fault)
			require.Zero(t, w.ledger("a").View().Peers["b"].Unread)
		})
	}
}

func TestABatchThatFormatSevenWouldDropIsToldApartAndReadAfterTheSwitch(t *testing.T) {
	w := commitAmongDenseVotes(t)
	require.True(t, w.ledger("a").View().WouldLoseCommits(w.waitingFor("b", "a")))
	must(0, w.ledger("a").Upgrade(w.nowMs))
	require.False(t, w.ledger("a").View().WouldLoseCommits(w.waitingFor("b", "a")))
	w.run()
	require.Contains(t, w.ledger("a").State(), "s/cash")
}

func TestFormatSevenStillReplaysABlockThatDroppedABatch(t *testing.T) {
	w := commitAmongDenseVotes(t)
	w.flow("b", "a")
	require.Len(t, w.ledger("b").Sent("a"), int(w.ledger("a").Received("b")))
	require.NotContains(t, w.ledger("a").State(), "s/cash")
}

// votedTree has ledger a hold a write for a tree of the rogue's, and returns the batch that commits it.
func votedTree(r *rogue) *ledgerpb.Batch {
	r.start(r.call(r.tree(1), "a/s.run", "put k1 1", 0))
	return &ledgerpb.Batch{Version: limits.Version, Commits: []uint64{1}, Counted: []uint32{1}, Proofs: [][]byte{{1}}}
}

func TestAnUnreadableMessageCostsNoOther(t *testing.T) {
	const calls, results, votes, failures, loans, asks = 5, 6, 12, 7, 40, 30
	for name, spoiled := range map[string][]byte{
		"a call with broken text":    bytesField(calls, bytesField(4, []byte{0xff})),
		"a call that is not sound":   bytesField(calls, nil),
		"a result that is cut off":   bytesField(results, []byte{0x0a, 9}),
		"a vote that is a swarm":     bytesField(votes, slices.Repeat(bytesField(asks, nil), 100_000)),
		"a vote with a nameless ask": bytesField(votes, bytesField(asks, nil)),
		"a failure with no fault":    bytesField(failures, nil),
		"a loan with broken text":    bytesField(loans, bytesField(1, []byte{0xff})),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", nil)
			w.restarts = true
			r := newRogue(w)
			batch := votedTree(r)
			batch.Calls = []*ledgerpb.Call{r.call(r.tree(2), "a/s.run", "put k2 1", 0)}
			require.True(t, r.offerBytes("a", append(spoiled, testbed.Encode(batch)...)))
			require.Contains(t, w.ledger("a").State(), "s/k1")
			require.Len(t, r.heard("a").Votes, 2)
			require.Equal(t, ledger.Unread{Messages: 1, MessageMs: w.nowMs}, w.ledger("a").View().Peers["d"].Unread)
		})
	}
}

func TestUnreadableCommitsAreNeverAcknowledgedAndStopOnlyTheirStream(t *testing.T) {
	for name, spoil := range map[string]func(*ledgerpb.Batch) []byte{
		"cut off":          func(b *ledgerpb.Batch) []byte { return append(testbed.Encode(b), 0xff) },
		"half of a serial": func(b *ledgerpb.Batch) []byte { return append(testbed.Encode(b), bytesField(3, []byte{1})...) },
		"no count":         func(b *ledgerpb.Batch) []byte { b.Counted = nil; return testbed.Encode(b) },
		"another version":  func(b *ledgerpb.Batch) []byte { b.Version++; return testbed.Encode(b) },
		"a broken step":    func(b *ledgerpb.Batch) []byte { b.Levelling = [][]byte{{0xff}}; return testbed.Encode(b) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", nil)
			w.restarts = true
			r := newRogue(w)
			batch := votedTree(r)
			w.submit(w.call("waits", "a", "put mine 1 call d [ put k 1 ]"))
			require.False(t, r.offerBytes("a", spoil(batch)))
			require.False(t, r.offer("a", &ledgerpb.Batch{WantsAcknowledgement: true}))
			require.EqualValues(t, 1, r.heard("a").Acknowledged)
			require.Equal(t, ledger.Unread{Batch: 2}, w.ledger("a").View().Peers["d"].Unread)
			require.Equal(t, wire.Status_STATUS_REFUSED, w.outcomes["waits"].GetStatus())

			w.submit(w.call("later", "a", "call d [ put k 1 ]"), w.call("sound", "a", "put mine 2 call b [ put k 1 ]"))
			w.settle()
			require.Equal(t, wire.Status_STATUS_REFUSED, w.outcomes["later"].GetStatus())
			w.wantCommitted("sound")
		})
	}
}

func TestACommitThatFindsNoTreeIsNamedInItsAcknowledgement(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	r := newRogue(w)
	batch := votedTree(r)
	r.send("a", batch)
	batch.Commits, batch.Counted, batch.Proofs = []uint64{1, 7, 8}, []uint32{1, 1, 0}, [][]byte{{1}, {1}, {1}}
	r.send("a", batch)
	require.Equal(t, []uint64{7}, r.heard("a").Dropped)
	require.EqualValues(t, 3, r.heard("a").Acknowledged)
	require.Equal(t, ledger.Unread{Strays: 1, StraySerial: 7, StrayMs: w.nowMs}, w.ledger("a").View().Peers["d"].Unread)
}

func TestStrayCommitsNeitherOverfillABatchNorGrowABacklogForEver(t *testing.T) {
	w := newWorld(t, "", &wire.Limits{StreamWindowBytes: 1 << 20})
	r := newRogue(w)
	const count = limits.LargestBatch/9 - 10
	batch := &ledgerpb.Batch{
		Version: limits.Version, Commits: slices.Repeat([]uint64{7}, count), Counted: slices.Repeat([]uint32{1}, count),
		Proofs: [][]byte{{1}},
	}
	encoded, taken := testbed.Encode(batch), 0
	for ; r.offerBytes("a", encoded); taken++ {
		require.Less(t, taken*8*count, 2<<20+limits.JamBytes)
	}
	require.Positive(t, taken)
	require.Len(t, r.heard("a").Dropped, taken*count)
	for _, sent := range w.ledger("a").Sent("d") {
		require.LessOrEqual(t, len(sent.Bytes), limits.LargestBatch)
	}
}

func TestASwarmOfMessagesCostsOnlyThose(t *testing.T) {
	w := newWorld(t, "", nil)
	r := newRogue(w)
	batch := votedTree(r)
	batch.Calls = slices.Repeat([]*ledgerpb.Call{{}}, 500_000)
	r.send("a", batch)
	require.Contains(t, w.ledger("a").State(), "s/k1")
	require.EqualValues(t, len(batch.Calls), w.ledger("a").View().Peers["d"].Unread.Messages)
}
