package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A heavy tree emits about 1 MiB.
const heavyTrees = 24

var heavyScript = strings.Repeat("shout 60000 ", 17)

// events makes blocks until there have been so many events, and demands that no block has too many of them.
func (w *world) events(l *testbed.Ledger, want int, next func() *wire.Payload) {
	w.t.Helper()
	for blocks := 0; want > 0; blocks++ {
		size := 0
		for _, leaf := range w.block(l, next()).Leaves {
			if size += len(leaf.Bytes); leaf.GetEvent() != nil {
				want--
			}
		}
		if size > limits.CommittedBytes+2<<20 || blocks > heavyTrees || want < 0 {
			w.t.Fatalf("block %d has %d MiB of leaves, with %d events to come", blocks, size>>20, want)
		}
	}
}

func TestAnotherLedgersCommitsAreSpreadOverBlocks(t *testing.T) {
	w := newWorld(t, "", nil)
	d, b := newRogue(w), w.ledger("b")
	commits := &ledgerpb.Batch{Version: limits.Version, Counted: slices.Repeat([]uint32{1}, heavyTrees)}
	for serial := range uint64(heavyTrees) {
		d.start(d.call(d.tree(serial), "b/s.run", heavyScript, 0))
		w.drain(b, &wire.Payload{})
		commits.Commits = append(commits.Commits, serial)
	}
	w.restarts = true
	before := b.Received("d")
	w.events(b, 17*heavyTrees, func() *wire.Payload {
		if b.Received("d") != before {
			t.Fatal("the batch was consumed before all its commits were applied")
		}
		return &wire.Payload{Deliveries: []*wire.Delivery{b.Forged("d", [][]byte{testbed.Encode(commits)})}}
	})
	if b.Received("d") != before+1 || len(w.holds()) > 0 {
		t.Errorf("%d batches were consumed, and %v are held", b.Received("d")-before, w.holds())
	}
}

// d takes part in a's trees. It calls b again for the first of them once b has applied that, while the rest of the batch waits.
func TestACommitIsNotAppliedAgainWhenItsBatchIsDeliveredAgain(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	d, a, b := newRogue(w), w.ledger("a"), w.ledger("b")
	for n := range heavyTrees {
		w.submit(w.call(fmt.Sprint("t", n), "a", "call b [ "+heavyScript+" ] call d [ ]"))
		w.settle()
		w.drain(b, &wire.Payload{})
		w.settle()
	}
	answers := &ledgerpb.Batch{}
	for _, call := range d.calls("a") {
		answers.Results = append(answers.Results, resultFor(call, "{}"))
		answers.Votes = append(answers.Votes, &ledgerpb.Vote{Serial: call.Tree.Serial, Tally: call.Share})
	}
	d.send("a", answers)
	if w.deliver(a, b) {
		t.Fatal("one block had room for all the commits")
	}
	d.start(d.call(d.calls("a")[0].Tree, "b/s.run", "add f 1", 1, 0))
	w.drain(b, &wire.Payload{})
	for range heavyTrees {
		w.deliver(a, b)
	}
	if w.pending(a, b) != nil || w.balance("b", "f") != 0 {
		t.Errorf("the late call left a balance of %d", w.balance("b", "f"))
	}
}

// d answers a's trees one by one, and then casts all its votes at once.
func TestARootsOwnCommitsAreSpreadOverBlocks(t *testing.T) {
	w := newWorld(t, "", nil)
	d, a := newRogue(w), w.ledger("a")
	w.drain(a, w.many("t", "call d [ ] "+heavyScript, heavyTrees))
	votes := &ledgerpb.Batch{Version: limits.Version}
	for _, call := range d.calls("a") {
		d.send("a", &ledgerpb.Batch{Results: []*ledgerpb.Result{resultFor(call, "{}")}})
		w.drain(a, &wire.Payload{})
		votes.Votes = append(votes.Votes, &ledgerpb.Vote{Serial: call.Tree.Serial, Tally: call.Share})
	}
	w.restarts = true
	first := &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("d", [][]byte{testbed.Encode(votes)})}}
	w.events(a, 17*heavyTrees, func() (next *wire.Payload) {
		if next, first = first, (&wire.Payload{}); len(next.Deliveries) == 0 && a.View().WakeAtMs != a.View().TimeMs {
			t.Fatal("the ledger asks for no block")
		}
		return next
	})
	w.wantCommitted("t0", fmt.Sprint("t", heavyTrees-1))
}

func TestDenseBatchesArePaidForAndSpreadOverBlocks(t *testing.T) {
	w := newWorld(t, "", nil)
	b, dense := w.ledger("b"), &ledgerpb.Batch{Version: limits.Version, Results: slices.Repeat([]*ledgerpb.Result{{}}, 20_000)}
	var batches [][]byte
	for range 100 {
		batches = append(batches, testbed.Encode(dense))
	}
	steps := w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{b.Forged("d", batches)}}).Steps
	if taken := int(b.Received("d")); taken == 0 || taken > 20 || steps < taken*len(dense.Results) || !b.View().Peers["d"].Deferred {
		t.Errorf("%d batches were consumed, for %d steps", taken, steps)
	}
}

func TestLargeResultsAreSpreadOverBlocks(t *testing.T) {
	const trees = 300
	w := newWorld(t, "", nil)
	d, a := newRogue(w), w.ledger("a")
	w.drain(a, w.many("t", "call d [ ] big 60000", trees))
	results, votes := &ledgerpb.Batch{}, &ledgerpb.Batch{Version: limits.Version}
	for _, call := range d.calls("a") {
		results.Results = append(results.Results, resultFor(call, "{}"))
		votes.Votes = append(votes.Votes, &ledgerpb.Vote{Serial: call.Tree.Serial, Tally: call.Share})
	}
	d.send("a", results)
	w.drain(a, &wire.Payload{})
	payload := &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("d", [][]byte{testbed.Encode(votes)})}}
	for len(w.outcomes) < trees {
		before := len(w.outcomes)
		if w.drain(a, payload); len(w.outcomes) == before { // It fails on a block whose leaves are too large.
			t.Fatalf("only %d trees were decided", before)
		}
		payload = &wire.Payload{}
	}
}

func TestManyTinyBatchesAreDecodedOnlyOnceTheyAreCertified(t *testing.T) {
	w := newWorld(t, "", nil)
	b, tiny := w.ledger("b"), testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Stamp: 1})
	delivery := b.Forged("d", slices.Repeat([][]byte{tiny}, limits.Backlog))
	allocations := testing.AllocsPerRun(1, func() { must(stream.Unpack(limits.Format, delivery, testbed.Consortium, "b")) })
	if allocations > 1.5*limits.Backlog {
		t.Errorf("unpacking %d batches took %.0f allocations", limits.Backlog, allocations)
	}
	steps := w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{delivery}}).Steps
	if b.Received("d") < 8192 || steps < int(b.Received("d")) {
		t.Errorf("%d batches were consumed, for %d steps", b.Received("d"), steps)
	}
}

func TestABatchWithUnknownFieldsPaysForBeingDecodedTwice(t *testing.T) {
	w := newWorld(t, "", nil)
	b, batch := w.ledger("b"), testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Finished: make([]uint64, 1000)})
	batch = protowire.AppendVarint(protowire.AppendTag(batch, 99, protowire.VarintType), 1)
	if steps := w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{b.Forged("d", [][]byte{batch})}}).Steps; steps < len(batch) {
		t.Errorf("%d bytes took %d steps", len(batch), steps)
	}
}
