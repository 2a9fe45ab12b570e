package ledger_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// largestOutput is well above what a default budget and one more job can emit.
const largestOutput = 12 << 20

func (w *world) wantDeliverable(from, to string) {
	w.t.Helper()
	for _, batch := range w.ledger(from).Sent(to) {
		if len(batch.Bytes) > limits.LargestBatch {
			w.t.Errorf("%s sealed batch %d for %s with %d bytes, which no block takes", from, batch.Sequence, to, len(batch.Bytes))
		}
	}
}

// drain makes blocks until nothing waits on a ledger, and returns the answers and outcomes that they and the first gave.
func (w *world) drain(l *testbed.Ledger, first *wire.Payload) (leaves []ledger.Leaf) {
	w.t.Helper()
	for payload := first; payload == first || l.Inspect().Queued > 0; payload = (&wire.Payload{}) {
		size, result := 0, w.block(l, payload)
		for _, leaf := range result.Leaves {
			size += len(leaf.Bytes)
			if _, logs := leaf.Statement.(*wire.Leaf_ChangeLog); !logs && leaf.GetStreamHead() == nil {
				leaves = append(leaves, ledger.Leaf{Leaf: leaf.Leaf})
			}
		}
		if w.log, w.executed = nil, nil; size > largestOutput {
			w.t.Fatalf("a block has %d MiB of leaves", size>>20)
		}
	}
	return leaves
}

func (w *world) admitLongNames() (signers []string) {
	for n := range limits.Signers {
		name := fmt.Sprintf("%064d", n)
		signers = append(signers, name)
		for _, l := range w.ledgers[:2] {
			w.decree(l, &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: name, PublicKey: testbed.KeyOf(name)}}})
		}
	}
	return signers
}

func TestAPeerCannotMakeAnUndeliverableBatch(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	for _, size := range []int{limits.LargestBatch - 100, 3 << 20} {
		d.offer("b", &ledgerpb.Batch{Failures: []*ledgerpb.Failure{
			{Root: "a", Serial: 1, Fault: &wire.Fault{Code: "x", Ledger: "d"}, Trace: make([]byte, size)},
		}})
	}
	if w.wantDeliverable("b", "a"); w.ledger("b").Received("d") != 1 {
		t.Errorf("b consumed %d batches, of which only the first is small enough", w.ledger("b").Received("d"))
	}
}

func TestLegalCallsCannotMakeAnUndeliverableBatch(t *testing.T) {
	w := newWorld(t, "", nil)
	signers := w.admitLongNames()
	var calls []*wire.Call
	for n := range 50 {
		call := w.call(fmt.Sprint("t", n), "a", strings.Repeat("start b [ ] ", limits.FanOut))
		call.Signers = signers
		calls = append(calls, call)
	}
	w.submit(calls...)
	w.pass(1000)
	w.wantDeliverable("a", "b")
	for _, call := range calls {
		w.wantCommitted(call.Id)
	}
}

func (w *world) query(nonce int, keys []string, calls []*wire.CallRef) []byte {
	return testbed.SignQuery(&wire.Query{
		Ledger: "b", Signer: "alice", Nonce: fmt.Appendf(nil, "%016d", nonce), ExpiresMs: w.nowMs + 60_000, Keys: keys, Calls: calls,
	})
}

func TestABlocksAnswersAreBounded(t *testing.T) {
	w := newWorld(t, `b k "`+strings.Repeat("x", limits.ValueBytes-2)+`"`, nil)
	keys := slices.Repeat([]string{"s/k"}, 64)
	payload := &wire.Payload{Queries: slices.Repeat([][]byte{w.query(0, keys, nil)}, 40)}
	for n := range 10 {
		payload.Queries = append(payload.Queries, w.query(n+1, keys, nil))
	}
	answered := map[string]bool{}
	for _, leaf := range w.drain(w.ledger("b"), payload) {
		answered[string(leaf.GetAnswer().GetDigest())] = len(leaf.GetAnswer().GetValues()) == len(keys)
	}
	if len(answered) != 11 {
		t.Errorf("%d of 11 queries were answered", len(answered))
	}
}

func TestABlocksStatusesAreBounded(t *testing.T) {
	w := newWorld(t, "", nil)
	call := w.call("t", "b", "")
	call.Signers = append(call.Signers, w.admitLongNames()[1:]...)
	w.submit(call)
	payload := &wire.Payload{}
	for n := range 60 {
		payload.Queries = append(payload.Queries, w.query(n, nil, slices.Repeat([]*wire.CallRef{{Submitter: "alice", Id: "t"}}, 1000)))
	}
	if leaves := w.drain(w.ledger("b"), payload); len(leaves) != 60 {
		t.Errorf("%d of 60 queries were answered", len(leaves))
	}
}

func TestABlocksRepeatsAreBounded(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	var signed [][]byte
	for n := range 250 {
		signed = append(signed, testbed.SignCall(w.call(fmt.Sprint("t", n), "b", "big 60000"), 1))
	}
	for _, repeated := range []bool{false, true} {
		whole := 0
		for _, leaf := range w.drain(w.ledger("b"), &wire.Payload{Calls: signed}) {
			if outcome := leaf.GetOutcome(); len(outcome.GetResult()) > 60_000 && outcome.Repeated == repeated {
				whole++
			}
		}
		if whole != len(signed) {
			t.Errorf("repeated: %t; %d of %d outcomes came whole", repeated, whole, len(signed))
		}
	}
}

func TestWhatDoesNotFitTheQueueIsRefusedAsRetryable(t *testing.T) {
	w := newWorld(t, "", &wire.Limits{BlockSteps: 1000})
	payload := &wire.Payload{}
	for n := range 110 {
		payload.Calls = append(payload.Calls, testbed.SignCall(w.call(fmt.Sprint("t", n), "b", "say "+strings.Repeat("x", 60_000)), 1))
	}
	w.block(w.ledger("b"), payload)
	payload = &wire.Payload{Queries: [][]byte{w.query(0, []string{"s/k"}, nil)}}
	for n := range 110 {
		payload.Calls = append(payload.Calls, testbed.SignCall(w.call(fmt.Sprint("u", n), "b", "say "+strings.Repeat("x", 60_000)), 1))
	}
	refused := 0
	for _, leaf := range w.drain(w.ledger("b"), payload) {
		if leaf.GetOutcome().GetFault().GetCode() == contract.Overloaded ||
			leaf.GetAnswer().GetFault().GetCode() == contract.Overloaded {
			refused++
		}
	}
	if refused < 50 || refused > 100 || len(w.outcomes) != 220 {
		t.Errorf("%d were refused, and %d of 220 calls have an outcome", refused, len(w.outcomes))
	}
}

// Each of alice's calls takes a whole budget. Bob's commit in the blocks that bring them, and hers commit in the end.
func TestAHeavyMemberDelaysOnlyItself(t *testing.T) {
	var worlds [2]*world
	for i := range worlds {
		w := newWorld(t, "", nil)
		worlds[i], w.restarts = w, i == 1
		var heavy []*wire.Call
		for n := range 30 {
			heavy = append(heavy, w.call(fmt.Sprint("heavy", n), "a", "spend 500000 call b [ spend 500000 put k x ]"))
		}
		if w.submit(heavy...); len(w.ledger("a").Sent("b")) != 1 || w.ledger("a").Inspect().Queued < 28 {
			t.Fatalf("the first block left %d calls", w.ledger("a").Inspect().Queued)
		}
		for n := range 5 {
			light := w.call(fmt.Sprint("light", n), "a", "call b [ put own-bob x ]")
			light.Signers = []string{"bob"}
			w.submit(light)
			w.deliver(w.ledger("a"), w.ledger("b"))
			w.deliver(w.ledger("b"), w.ledger("a"))
			w.wantCommitted(light.Id)
		}
		w.pass(5000)
		for _, call := range heavy {
			w.wantCommitted(call.Id)
		}
	}
	if !bytes.Equal(worlds[0].ledger("b").Save(), worlds[1].ledger("b").Save()) {
		t.Error("restarts have changed the ledger")
	}
}

// d names another member in each of its heavy calls, bob among them.
func TestAHeavyLedgerDelaysOnlyItself(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	var calls []*ledgerpb.Call
	for n, member := range append(w.admitLongNames(), "bob", "bob") {
		tree := d.tree(uint64(n))
		tree.Signers, tree.Keys = []string{member}, ledger.Fingerprint(testbed.KeyOf(member))
		calls = append(calls, d.call(tree, "b/s.run", "spend 500000", 0))
	}
	d.start(calls...)
	for n := range 5 {
		light := w.call(fmt.Sprint("light", n), "b", "put k x")
		light.Signers = []string{"bob"}
		w.submit(light)
		w.wantCommitted(light.Id)
	}
	if queued := w.ledger("b").Inspect().Queued; queued < 10 {
		t.Errorf("six blocks left only %d of 18 heavy calls", queued)
	}
}

// The first result wakes the segment, which must wait for its turn. The second must not give it another.
func TestASegmentThatWaitsForItsTurnRunsOnce(t *testing.T) {
	w := newWorld(t, "c f 0", nil)
	w.submit(w.call("t", "a", "spend 500000 start b [ ] start b [ ] join 0 forward c [ add f 1 ]"))
	w.pass(500)
	if w.wantCommitted("t"); w.balance("c", "f") != 1 {
		t.Errorf("c was credited %d times", w.balance("c", "f"))
	}
}

func TestALongRunIsSuspendedAndCommits(t *testing.T) {
	w := newWorld(t, "b f 0", &wire.Limits{BlockSteps: 1000})
	w.restarts = true
	w.submit(w.call("t", "b", strings.Repeat("add f 1 ", 500)))
	blocks := 1
	for ; w.outcomes["t"] == nil; blocks++ {
		w.block(w.ledger("b"), &wire.Payload{})
	}
	if w.wantCommitted("t"); w.balance("b", "f") != 500 || blocks < 10 {
		t.Errorf("500 credits gave %d, in %d blocks", w.balance("b", "f"), blocks)
	}
}

// The older tree's lock is freed while its lane has to wait. The younger one must not take it meanwhile.
func TestAWaiterKeepsItsTurnWhileItsLaneIsBusy(t *testing.T) {
	w := newWorld(t, `b k "0"`, nil)
	w.restarts = true
	w.submit(w.call("holder", "a", "call b [ put k holder ]"))
	w.deliver(w.ledger("a"), w.ledger("b"))
	w.submit(w.call("older", "b", "put k older"), w.call("heavy", "b", "spend 500000"), w.call("heavier", "b", "spend 500000"))
	w.deliver(w.ledger("b"), w.ledger("a"))
	younger := w.call("younger", "b", "update k")
	younger.Signers = []string{"bob"}
	b := w.ledger("b")
	deliveries := []*wire.Delivery{w.pending(w.ledger("a"), b)}
	w.drain(b, &wire.Payload{Deliveries: deliveries, Calls: [][]byte{testbed.SignCall(younger, 1)}})
	if got := describe(w.outcomes["younger"]); !strings.Contains(got, `k="older"`) {
		t.Error(got)
	}
}

// A method that waits for many keys in turn is run again for each. One block frees them all, and takes only a few reruns.
func TestRerunsAreMetered(t *testing.T) {
	const keys = 100
	w := newWorld(t, "", &wire.Limits{BlockSteps: 20_000})
	d, b := newRogue(w), w.ledger("b")
	script := "spend 10000"
	for n := range uint64(keys) {
		d.start(d.call(d.tree(n), "b/s.run", fmt.Sprintf("put k%d x", n), 0))
		script += fmt.Sprint(" get k", n)
	}
	w.submit(w.call("reader", "b", script))
	for n := range uint64(keys - 1) {
		d.batches["b"] = append(d.batches["b"], testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Aborts: []uint64{n}}))
	}
	before := spendings.Load()
	d.send("b", &ledgerpb.Batch{Aborts: []uint64{keys - 1}})
	if runs := spendings.Load() - before; runs > 5 {
		t.Errorf("the reader ran %d times in one block", runs)
	}
	w.drain(b, &wire.Payload{})
	w.wantCommitted("reader")
}

// Scans of an empty prefix all fit in one block, however much is held elsewhere. Beneath their prefix it would not.
func TestAScanIsChargedOnlyForWhatIsBeneathIt(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	for n := range uint64(10) {
		var script strings.Builder
		for key := range 2000 {
			fmt.Fprintf(&script, "put held/%d/%d x ", n, key)
		}
		d.start(d.call(d.tree(n), "b/s.run", script.String(), 0))
	}
	w.drain(w.ledger("b"), &wire.Payload{})
	var scans []*wire.Call
	for n := range 1000 {
		scans = append(scans, w.call(fmt.Sprint("t", n), "b", "scan none/"))
	}
	// Allocations stand for the work that nobody is charged for, such as sorting the held keys again.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.submit(scans...)
	runtime.ReadMemStats(&after)
	if len(w.outcomes) != len(scans) || len(w.holds()) != 20_000 {
		t.Errorf("%d scans ran, beside %d holds", len(w.outcomes), len(w.holds()))
	}
	if each := (after.Mallocs - before.Mallocs) / uint64(len(scans)); each > 300 {
		t.Errorf("each scan took %d allocations", each)
	}
}

func TestOneCallCannotTakeAllOfItsRootsLocks(t *testing.T) {
	const locks = 400
	var state, script strings.Builder
	for n := range locks {
		fmt.Fprintf(&state, "b k%d \"x\"\n", n)
		fmt.Fprintf(&script, "update k%d ", n)
	}
	for _, order := range [][2]string{{"alice", "bob"}, {"bob", "alice"}} {
		w := newWorld(t, state.String()+"b own-bob \"x\"", &wire.Limits{LocksPerRoot: locks})
		w.cut["a>c"] = true
		for _, member := range order {
			work := map[string]string{"alice": script.String(), "bob": "update own-bob"}[member]
			call := w.call(member, "a", "call b [ "+work+" ] call c [ ]")
			call.Signers = []string{member}
			w.submit(call)
			w.settle()
		}
		w.cut["a>c"] = false
		w.settle()
		w.wantCommitted("alice", "bob")
	}
}

func TestMuchWritingBringsACheckpoint(t *testing.T) {
	w := newWorld(t, "", nil)
	b, written := w.ledger("b"), 0
	w.block(b, &wire.Payload{})
	for n := 0; ; n++ {
		call := w.call(fmt.Sprint("t", n), "b", "big 60000")
		if w.block(b, &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 1)}}).Checkpoint {
			break
		}
		w.log, w.executed, written = nil, nil, written+60_000
		clear(w.outcomes)
	}
	if written > limits.CheckpointBytes {
		t.Errorf("%d MiB were written between two checkpoints", written>>20)
	}
}

func TestNoSentenceOfTheLedgersIsCertified(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	w.submit(w.call("t", "a", "call b [ add f -1 ]"), w.call("u", "a", "call b [ get ]"))
	w.settle()
	for id, want := range map[string]string{"t": "f is too low", "u": "the contract panicked"} {
		if fault := w.outcomes[id].GetFault(); fault.GetReason() != "" || !strings.HasSuffix(describeFault(fault), want) {
			t.Errorf("got %v, want the cause of %q", fault, want)
		}
	}
}

func TestABlockHasRoomForThousandsOfLightCallsButNotForAnyNumber(t *testing.T) {
	for steps, fits := range map[int]bool{400: true, 900: false} {
		w := newWorld(t, "", nil)
		var calls []*wire.Call
		for n := range 3000 {
			calls = append(calls, w.call(fmt.Sprint("t", n), "a", fmt.Sprint("spend ", steps)))
		}
		if w.submit(calls...); len(w.outcomes) == len(calls) != fits {
			t.Errorf("one block ran %d calls of %d steps", len(w.outcomes), steps)
		}
	}
}
