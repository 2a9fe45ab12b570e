package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// jam fills the stream from one ledger to another with unacknowledged batches, and leaves it cut. No time passes, so neither
// ledger suspects the other.
func (w *world) jam(from, to string) {
	w.t.Helper()
	w.cut[from+">"+to] = true
	l := w.ledger(from)
	for n := 0; ; n++ {
		if p := l.View().Peers[to]; p.Sent-p.Acknowledged >= limits.JamBatches {
			break
		}
		// Each of these calls the other ledger and is then rejected, so it leaves a batch and no tree.
		w.submit(w.fresh(fmt.Sprint("jam", from, n), from, "start "+to+" [ ] start x [ ]"))
	}
	w.log, w.executed = nil, nil
}

// heal ends all cuts, and lets less time pass than any deadline or any participant's own question takes.
func (w *world) heal() {
	clear(w.cut)
	w.pass(1000)
}

func (w *world) patient(id, root, script string) *wire.Call {
	call := w.fresh(id, root, script)
	call.DeadlineMs = limits.DeadlineMs
	return call
}

func (w *world) wantNoHolds() {
	w.t.Helper()
	if holds := w.holds(); len(holds) > 0 {
		w.t.Errorf("still held: %q", holds)
	}
}

// restart has a ledger go on from what it has saved.
func (w *world) restart(name string) {
	l := w.ledger(name)
	must(0, l.Restart(l.Checkpoint()))
}

func TestAJamForgetsNoAcknowledgement(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newWorld(t, "", nil)
	a, b := w.ledger("a"), w.ledger("b")
	w.cut["c>a"] = true
	w.submit(w.patient("t0", "a", "call b [ put k0 1 ] call c [ ]"), w.patient("t1", "a", "call b [ put k1 1 ] call d [ ]"))
	w.cut["d>a"] = true
	w.settle()
	w.jam("b", "a")
	// The two commits reach b in two blocks, and it may acknowledge only the first.
	for _, last := range []string{"c", "d"} {
		w.deliver(w.ledger(last), a)
		w.deliver(a, b)
	}
	w.wantCommitted("t0", "t1")
	w.restart("b")
	// Nothing that a says in answer to the backlog may ask for an acknowledgement, or that would hide the loss.
	w.deliver(b, a)
	w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{w.pending(a, b)}})
	w.heal()
	if log := strings.Join(w.log, "\n"); !strings.Contains(log, "t1 applied everywhere") {
		t.Error("a saved call is never reported as applied")
	}
	w.pass(limits.SuspectCapMs)
	w.runAs("alice", "later", "call b [ ]", "committed")
}

func TestAJamForgetsNoAbort(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newWorld(t, "", nil)
	w.cut["c>b"] = true
	w.submit(w.patient("t", "b", "call a [ put k 1 ] call c [ ] reject no"))
	w.settle()
	w.jam("b", "a")
	w.cut["c>b"] = false
	w.wantEnding("t", "rejected")
	w.restart("b")
	w.heal()
	w.wantNoHolds()
}

func TestAJamForgetsNoVoteOrFailure(t *testing.T) {
	long.Test(t)
	for name, script := range map[string]string{
		"a failure": "call b [ call c [ ] ]",
		"a vote":    "call d [ call b [ put k 1 call c [ ] ] ]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "", nil)
			w.cut["c>b"] = true
			w.submit(w.patient("t", "a", "put k 1 "+script))
			w.settle()
			w.jam("b", "a")
			w.cut["c>b"] = false
			w.settle()
			w.restart("b")
			w.heal()
			w.wantEnding("t", "refused unavailable")
			w.wantNoHolds()
		})
	}
}

func TestAJamForgetsNoRefusalOfACall(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newWorld(t, "", nil)
	w.jam("b", "a")
	w.submit(w.patient("t", "a", "put k 1 call b [ ]"))
	w.settle()
	w.heal()
	w.wantEnding("t", "refused unavailable")
	w.wantNoHolds()
}

func TestARootHearsAfterAJamOfAPartThatItDidNotKnowOf(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newWorld(t, "", &wire.Limits{StreamWindowBytes: 1000})
	b, c, d := w.ledger("b"), w.ledger("c"), newRogue(w)
	flood := &ledgerpb.Batch{Version: limits.Version, Notices: make([]uint64, 120_000)}
	for d.deaf = true; b.Inspect().Peers[2].BacklogBytes < limits.JamBytes-1<<20; {
		d.send("b", flood)
	}
	// The stream to the root jams in the very block in which c brings b into the tree, so b's vote is its first word of that.
	d.start(d.call(d.tree(7), "c/s.run", "call b [ put k 1 ]", 0))
	d.batches["b"] = append(d.batches["b"], testbed.Encode(flood))
	w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{w.pending(c, b), b.Forged("d", d.batches["b"][b.Received("d"):])}})
	d.deaf = false
	d.send("b", &ledgerpb.Batch{})
	if heard := d.heard("b"); len(heard.Votes) > 0 || !heard.Withheld || !slices.Contains(heard.Notices, 7) {
		t.Errorf("the root has the votes %v and the notices %v, and withheld is %t", heard.Votes, heard.Notices, heard.Withheld)
	}
}

// Each ledger takes the other's backlog in two parts, and so uses up its one acknowledgement on the first.
func TestStreamsThatAreJammedBothWaysHeal(t *testing.T) {
	long.Test(t)
	for name, first := range map[string]uint64{"that ends the jam": limits.JamBatches - 100, "that frees too little": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "", &wire.Limits{StreamWindowBytes: 4 << 20})
			w.jam("a", "b")
			w.jam("b", "a")
			for _, last := range []uint64{first, limits.JamBatches} {
				for _, pair := range []string{"ab", "ba"} {
					for from, to := w.ledger(pair), w.ledger(pair[1:]); to.Received(from.Name) < last; {
						w.block(to, &wire.Payload{Deliveries: []*wire.Delivery{from.Delivery(to, to.Received(from.Name)+1, last)}})
					}
				}
			}
			w.heal()
			w.pass(limits.SuspectCapMs)
			w.runAs("alice", "later", "call b [ ]", "committed")
			w.wantNoHolds()
		})
	}
}

func TestResultsWaitForRoomInTheirStream(t *testing.T) {
	const window = 8 << 20
	w := newWorld(t, "", &wire.Limits{StreamWindowBytes: window})
	a, b := w.ledger("a"), w.ledger("b")
	var ids []string
	for n := range 8 {
		ids = append(ids, fmt.Sprint("t", n))
		w.submit(w.fresh(ids[n], "a", strings.Repeat("start b [ big 60000 ] ", limits.FanOut)))
	}
	w.deliver(a, b)
	for range 200 {
		w.block(b, &wire.Payload{})
	}
	if backlog := b.Inspect().Peers[0].BacklogBytes; backlog > window*3/4 {
		t.Fatalf("one member's results have filled %d bytes of a window of %d", backlog, window)
	}
	if b.View().WakeAtMs <= w.nowMs {
		t.Error("b wants a block at once, though nothing can run")
	}
	small := w.fresh("small", "a", "call b [ ]")
	small.Signers = []string{"bob"}
	w.submit(small)
	w.deliver(a, b)
	if w.deliver(b, a); !w.committed("small") {
		t.Error("another member's call had to wait for room too")
	}
	w.restart("b")
	w.pass(3000)
	w.wantCommitted(ids...)
}
