package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// awaitedBy returns the streams that a commit's block names for it.
func (w *world) awaitedBy(id string) []*wire.AwaitedStream {
	for _, block := range w.executed {
		leaves := block.result.Leaves
		outcome := slices.IndexFunc(leaves, func(leaf ledger.Leaf) bool { return leaf.GetOutcome().GetId() == id })
		awaited := slices.IndexFunc(leaves, func(leaf ledger.Leaf) bool { return leaf.GetAwaited() != nil })
		if outcome >= 0 && awaited >= 0 {
			return request.AppendParticipants(nil, leaves[awaited].GetAwaited(), outcome, leaves[outcome].GetOutcome())
		}
	}
	return nil
}

// saysApplied reports whether any block of a participant has had a head that would satisfy a client.
func (w *world) saysApplied(root string, awaited *wire.AwaitedStream) bool {
	return slices.ContainsFunc(w.executed, func(block executed) bool {
		return block.result.Header.Ledger == awaited.Ledger && slices.ContainsFunc(block.result.Leaves, func(leaf ledger.Leaf) bool {
			return leaf.GetStreamHead().GetDestination() == root && leaf.GetStreamHead().GetApplied() >= awaited.Sequence
		})
	})
}

func TestEachCommitAwaitsItsOwnParticipantsUntilTheyHaveAppliedIt(t *testing.T) {
	w := newWorld(t, "a f 0\nb f 0\nc f 0\nd f 0", nil)
	scripts := map[string]string{
		"":   "add f 1",
		"b":  "call b [ add f 1 ] add f 1",
		"c":  "call c [ add f 1 ]",
		"bd": "call b [ call d [ add f 1 ] ]",
		"cd": "call c [ add f 1 ] call d [ add f 1 ]",
	}
	var calls []*wire.Call
	for _, ledgers := range []string{"", "b", "c", "bd", "cd"} {
		calls = append(calls, w.fresh("t"+ledgers, "a", scripts[ledgers]))
	}
	w.submit(calls...)
	for range 8 {
		for _, l := range w.ledgers[:4] {
			w.block(l, &wire.Payload{Deliveries: l.Undelivered(w.ledgers[:4])})
			for ledgers := range scripts {
				for _, stream := range w.awaitedBy("t" + ledgers) {
					own := func(h *wire.HoldDetail) bool { return h.Id == "t"+ledgers }
					if slices.ContainsFunc(w.ledger(stream.Ledger).Holds("", ""), own) && w.saysApplied("a", stream) {
						t.Fatalf("%s says that it has applied t%s, which still has holds there", stream.Ledger, ledgers)
					}
				}
			}
		}
	}
	for ledgers := range scripts {
		var named string
		for _, stream := range w.awaitedBy("t" + ledgers) {
			if named += stream.Ledger; !w.saysApplied("a", stream) {
				t.Errorf("%s never says that it has applied t%s", stream.Ledger, ledgers)
			}
		}
		if w.wantCommitted("t" + ledgers); named != ledgers {
			t.Errorf("a commit on %q awaits %q", ledgers, named)
		}
	}
}

func TestACommitAwaitsTheNewestEpochOfEachParticipant(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	for rotations := range uint64(3) {
		id := fmt.Sprint("t", rotations)
		w.submit(w.fresh(id, "a", "call b [ add f 1 ] call c [ add f 1 ]"))
		w.settle()
		if got := w.awaitedBy(id); len(got) != 2 || got[0].Epoch != rotations || got[1].Epoch != 0 {
			t.Fatalf("after %d rotations of b, a commit awaits %v", rotations, got)
		}
		w.rotate(w.ledger("b"), uint32(rotations))
	}
}

func TestALedgerThatDropsACommitNeverSaysThatItHasAppliedIt(t *testing.T) {
	for _, commit := range []bool{false, true} {
		w := newWorld(t, "b f 0\nc f 0", nil)
		w.restarts = true
		serial := w.strand("lone")
		w.pass(60_000)
		w.expelAndSettle("c", "a", serial, commit)
		w.cut["a>c"] = false
		w.pass(10_000)
		if said := w.saysApplied("a", w.awaitedBy("lone")[1]); said != commit {
			t.Errorf("settled as a commit: %t; c says that it has applied it: %t", commit, said)
		}
	}
}

func TestTheAwaitedLeafHidesWhoTakesPartInOtherCommits(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	var calls []*wire.Call
	for n := range 200 {
		calls = append(calls, w.fresh(fmt.Sprint("t", n), "a", fmt.Sprintf("call b [ add f %d ]", n+1)))
	}
	w.submit(calls...)
	w.settle()
	distinct := map[byte]bool{}
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			for _, bitmap := range leaf.GetAwaited().GetParticipants() {
				distinct[bitmap] = true
			}
		}
	}
	if len(distinct) < 100 {
		t.Errorf("200 commits with the same participant have only %d bitmaps", len(distinct))
	}
}
