package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func (w *world) expel(ledger, peer string) { //nolint:unparam // The tests read better for naming it.
	w.decree(w.ledger(ledger), &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: peer}})
}

// Only b has expelled d, so the tree's root still calls it.
func TestAnExpelledLedgerCannotCallInAHealthyRootsTree(t *testing.T) {
	for _, expelled := range []bool{false, true} {
		w := newWorld(t, "b f 100", nil)
		d := newRogue(w)
		if expelled {
			w.expel("b", "d")
		}
		w.submit(w.call("t", "a", "call b [ ] call d [ ]"))
		w.settle()
		call := d.calls("a")[0]
		own := d.call(call.Tree, "b/s.run", "add f -100", 1, 0)
		d.start(own)
		d.answer(call, own)
		if w.settle(); (w.balance("b", "f") == 100) != expelled {
			t.Errorf("expelled: %t; b has %d", expelled, w.balance("b", "f"))
		}
	}
}

// b never calls d, but c forwards b's call to it.
func TestAnExpelledLedgerCannotAnswerAForwardedCall(t *testing.T) {
	for _, expelled := range []bool{false, true} {
		w := newWorld(t, "", nil)
		d := newRogue(w)
		if expelled {
			w.expel("b", "d")
		}
		w.submit(w.call("t", "a", "call b [ call c [ forward d [ ] ] put k x ]"))
		w.settle()
		d.answer(d.calls("c")[0])
		if w.pass(15_000); w.outcomes["t"] == nil || w.committed("t") == expelled || len(w.holds()) > 0 {
			t.Errorf("expelled: %t; %v, with the holds %q", expelled, w.outcomes["t"], w.holds())
		}
	}
}

func TestAResultPastTheLimitIsDropped(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	w.submit(w.call("t", "a", "call d [ ]"))
	call := d.calls("a")[0]
	d.send("a", &ledgerpb.Batch{Results: []*ledgerpb.Result{resultFor(call, "{}"+strings.Repeat(" ", limits.ArgsBytes-1))}})
	if d.vote(call); w.outcomes["t"] != nil {
		t.Fatalf("a took it: %.200s", describe(w.outcomes["t"]))
	}
	d.send("a", &ledgerpb.Batch{Results: []*ledgerpb.Result{resultFor(call, "{}")}})
	w.wantCommitted("t")
}

// A ledger keeps a call's hops while its segment waits.
func TestACallWithOversizedHopsIsDropped(t *testing.T) {
	w := newWorld(t, "", nil)
	d := newRogue(w)
	call := d.call(d.tree(1), "b/s.run", "put k x call c [ ]", 0, 0)
	call.Hops = slices.Repeat([]*ledgerpb.Hop{{Ledger: "d"}}, 10_000)
	if d.start(call); len(w.holds()) > 0 {
		t.Errorf("b ran it, and holds %q", w.holds())
	}
}

// A lease lapses only once, so a shared lock that was taken afterwards would never end.
func TestACallAfterItsLeaseHoldsNothing(t *testing.T) {
	for _, first := range []string{"get x", "put own x"} {
		w := newWorld(t, "b x \"old\"\nb y \"old\"", nil)
		d := newRogue(w)
		tree := d.tree(1)
		d.start(d.call(tree, "b/s.run", first, 0))
		for w.nowMs < tree.LeaseEnd+1000 {
			w.pass(200)
			d.send("b", &ledgerpb.Batch{})
		}
		late := d.call(tree, "b/s.run", "get y", 1)
		late.Awaited[0] = 1
		d.start(late)
		refused := slices.ContainsFunc(d.heard("b").Failures, func(f *ledgerpb.Failure) bool {
			return f.Fault.Code == contract.Deadline && slices.Equal(f.Fault.Path, late.Path)
		})
		if w.submit(w.fresh("writer", "b", "put y new")); !refused || !w.committed("writer") {
			t.Errorf("after %q: refused: %t; b holds %q", first, refused, w.holds())
		}
	}
}
