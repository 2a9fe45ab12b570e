package stream

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// writer makes what a sound ledger may send. Each of its sizes is the least, the most or in between for a whole seed, since
// only a batch full of like messages comes near a reader's limits.
type writer struct {
	*rand.Rand
	*Stream
	format  uint32
	leaning map[string]int
}

func (w *writer) size(what string, least, most int) int {
	if _, chosen := w.leaning[what]; !chosen {
		w.leaning[what] = w.IntN(5)
	}
	return []int{least, least, most, most, least + w.IntN(most-least+1)}[w.leaning[what]]
}

func (w *writer) name(what string) string {
	return strings.Repeat("n", w.size(what, 1, limits.NameBytes))
}

// bulk is seldom long, since a long message leaves no room for a dense batch.
func (w *writer) bulk(what string, most int) []byte {
	return make([]byte, w.size(what, 0, 1)*w.size("bulk", 0, 1)*w.size(what+" bytes", 0, most))
}

func (w *writer) names(what string, least, most int) (names []string) {
	for i := range w.size(what, least, most) {
		name := string(rune('a' + i%26))
		if i >= 26 {
			name += strconv.Itoa(i / 26)
		}
		names = append(names, name+strings.Repeat("n", w.size(what+" names", 0, limits.NameBytes-3)))
	}
	return names
}

func (w *writer) trace() []byte {
	span := &wire.Span{Method: "a/s.r"}
	for range w.size("holds", 0, 100) {
		span.Holds = append(span.Holds, &wire.PlannedHold{Key: "a/s", Mode: "m"})
	}
	one, err := (&wire.Trace{Spans: []*wire.Span{span}}).MarshalVT()
	if err != nil {
		panic(err)
	}
	return []byte(strings.Repeat(string(one), len(w.bulk("trace", limits.TraceBytes))/len(one)))
}

func (w *writer) hops(depth int) (hops []*ledgerpb.Hop) {
	for range w.size("hops", 0, depth) {
		hops = append(hops, &ledgerpb.Hop{Ledger: w.name("ledger"), Fields: w.bulk("fields", limits.ArgsBytes/depth)})
	}
	return hops
}

func (w *writer) call() {
	t := &ledgerpb.Tree{
		Root: "a", Id: w.name("id"), StartedMs: 1, LeaseEnd: limits.LeaseGraceMs + 2, Signers: w.names("signers", 1, limits.Signers),
		Latecomers: w.names("latecomers", 0, limits.Latecomers), Expelled: w.names("expelled", 0, limits.Latecomers),
	}
	if w.size("timer", 0, 1) == 1 {
		t.Signers, t.Firing = []string{"@a:s"}, &wire.Firing{Parties: w.names("parties", 0, limits.Parties)}
	}
	for i := 0; t.Firing == nil && i < w.size("actors", 0, 2*len(t.Signers)); i++ {
		t.Actors = append(t.Actors, &wire.Actor{Member: t.Signers[i/2], Name: w.name("actor"), PublicKey: make([]byte, 32)})
	}
	t.Keys = make([]byte, len(t.Signers)*limits.FingerprintBytes)
	depth := w.size("depth", 1, limits.Depth)
	call := &ledgerpb.Call{
		Tree: t, Path: make([]byte, depth), Awaited: make([]uint64, depth), Lineage: make([]uint64, depth),
		Marks: make([]uint64, w.size("marks", 0, depth*limits.FanOut)), Method: "b/s." + w.name("method"), Caller: "a/s", ReplyTo: "a",
		Args: w.bulk("args", limits.ArgsBytes), Hops: w.hops(depth), Token: make([]byte, limits.TokenBytes), Trail: w.trace(),
	}
	w.Send(&ledgerpb.Batch{Calls: []*ledgerpb.Call{call}}, MessageBytes+PartBytes*len(call.Hops))
}

func (w *writer) result() {
	result := &ledgerpb.Result{Root: "a", Hops: w.hops(limits.Depth), Value: w.bulk("value", limits.ArgsBytes)}
	w.Send(&ledgerpb.Batch{Results: []*ledgerpb.Result{result}}, MessageBytes+PartBytes*len(result.Hops))
}

func (w *writer) vote() {
	vote := &ledgerpb.Vote{Trace: w.trace()}
	for range w.size("asks", 0, limits.PortAsks) {
		id := make([]byte, limits.PortIDBytes*w.size("placed", 0, 1))
		vote.Asks = append(vote.Asks, &ledgerpb.Ask{Port: w.name("port"), Id: id})
	}
	w.SendVote(w.format, vote)
}

func (w *writer) failure() {
	fault := &wire.Fault{Code: w.name("code"), Ledger: "a", Details: make([]string, w.size("details", 0, limits.Details))}
	fault.Reason = string(w.bulk("reason", limits.ReasonBytes))
	w.Send(&ledgerpb.Batch{Failures: []*ledgerpb.Failure{{Root: "b", Fault: fault, Trace: w.trace()}}}, MessageBytes)
}

func (w *writer) loan() { w.Send(&ledgerpb.Batch{Loans: []*ledgerpb.Loan{{Root: "a"}}}, MessageBytes) }

func (w *writer) commit() {
	proof := w.bulk("proof", limits.ProofBytes)
	batch := w.Open(2*serialBytes + len(proof))
	batch.Commits, batch.Counted = append(batch.Commits, w.Uint64()), append(batch.Counted, 1)
	batch.Proofs = append(batch.Proofs, proof)
}

func (w *writer) abort() {
	batch := w.Open(2 * serialBytes)
	batch.Aborts = append(batch.Aborts, w.Uint64())
}

// fill returns a full batch and the start of the next.
func fill(seed uint64, format uint32) []Batch {
	w := &writer{rand.New(rand.NewPCG(seed, 0)), New(&wire.ValidatorSet{Ledger: "b"}), format, map[string]int{}}
	all := []func(){w.call, w.result, w.vote, w.vote, w.vote, w.failure, w.loan, w.commit, w.abort}
	kinds := make([]func(), 1+w.IntN(3))
	for i := range kinds {
		kinds[i] = all[w.IntN(len(all))]
	}
	for w.commit(); w.Filling() < 2; {
		kinds[w.IntN(len(kinds))]()
	}
	return w.Seal(nil, format, 0, 0, 0)
}

func TestWhateverASoundLedgerWritesItsPeerReads(t *testing.T) {
	const released, seeds = 7, 150
	lostInFormatSeven := 0
	for seed := range uint64(seeds) {
		for _, writes := range []uint32{released, limits.Format} {
			for _, batch := range fill(seed, writes) {
				require.LessOrEqual(t, len(batch.Bytes), limits.LargestBatch, "seed %d", seed)
				for _, reads := range []uint32{released, limits.Format} {
					unread, read := Check(reads, "a", "b", batch.Bytes)
					require.Zero(t, unread, "seed %d, from format %d to %d", seed, writes, reads)
					if !read && writes == released && reads == released && LosesCommits(reads, batch.Bytes) {
						lostInFormatSeven++
						continue
					}
					require.True(t, read, "seed %d, from format %d to %d", seed, writes, reads)
					require.False(t, LosesCommits(reads, batch.Bytes), "seed %d", seed)
				}
			}
		}
	}
	require.Positive(t, lostInFormatSeven, "the search has not found the batches that format 7 is known to drop")
}
