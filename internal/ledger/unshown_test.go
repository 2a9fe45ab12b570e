package ledger_test

import (
	"slices"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// The root has two histories from the moment at which b's vote is on its way. The cut keeps one that commits the sale at once,
// and b has had the other's batches under the same numbers.
func (w cutWorld) cutToTheOtherHistory(other string) { w.cutTo(w.twoHistories("sale", other)) }

// twoHistories goes on with the history that is to be lost, and returns the other.
func (w cutWorld) twoHistories(id, other string) *testbed.Ledger {
	w.submit(w.call(id, "a", "put k 1 call b [ put k 1 ]"))
	w.flow("a", "b")
	first, kept := w.ledger("a"), must(w.ledger("a").Twin())
	w.ledgers[0] = kept
	w.flow("b", "a")
	w.ledgers[0] = first
	for n := range 3 {
		w.submit(w.call(strconv.Itoa(n), "a", "call b [ claim ]"))
	}
	if other == "aborted" {
		w.nowMs += 60_000
		w.block(first, &wire.Payload{})
	}
	if w.flow("a", "b"); other != "undecided" {
		w.run()
		w.submit(w.call("finishing", "a", "call b [ claim ]"))
		w.run()
	}
	return kept
}

func (w cutWorld) cutTo(kept *testbed.Ledger) {
	w.ledgers[0] = kept
	w.accept(must(kept.Cut(kept.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	w.run()
}

func TestACommitReachesAPeerThatHadAnotherBatchOfItsNumber(t *testing.T) {
	for _, other := range []string{"undecided", "aborted", "committed later"} {
		t.Run(other, func(t *testing.T) {
			w := newCutWorld(t, nil)
			w.cutToTheOtherHistory(other)
			w.expect(map[string]bool{"a": true, "b": other != "aborted"}, "k")
			if other == "aborted" {
				w.wantSaleDroppedBy("b")
			} else if o := w.statusOf("sale"); !o.Applied {
				t.Errorf("the root says %v", o)
			}
		})
	}
}

func TestARootCallsNoDealAppliedThatAPeerInFormatFiveHasAborted(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	w.cutToTheOtherHistory("aborted")
	w.expect(map[string]bool{"a": true, "b": false}, "k")
	if o := w.statusOf("sale"); o.Applied {
		t.Errorf("the root says %v", o)
	}
}

// The peer has no records of that time, so it can speak only for a tree that it still holds.
func TestARootCallsADealAppliedOnlyIfAPeerWithoutRecordsSaysSo(t *testing.T) {
	for _, other := range []string{"undecided", "aborted", "committed later"} {
		t.Run(other, func(t *testing.T) {
			w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
			id := datedID(w.nowMs)
			kept := w.twoHistories(id, other)
			for range 20 {
				w.nowMs += 1000
				w.submit(w.fresh(datedID(w.nowMs), "a", "call b [ claim ]"))
				if other != "undecided" {
					w.hops("ab", "ba", "ab", "ba")
				}
			}
			if other == "undecided" {
				w.forgetRecords("b", "a")
			}
			w.log, w.nowMs = nil, w.nowMs+limits.IDGraceMs
			w.cutTo(kept)
			w.linger()
			w.expect(map[string]bool{"a": true, "b": other != "aborted"}, "k")
			o, said := w.statusOf(id), slices.Contains(w.log, "a: "+id+" applied everywhere")
			if known := other == "undecided"; said != known || !known && (o.Status != wire.Status_STATUS_COMMITTED || o.Applied) ||
				len(o.DroppedBy) > 0 {
				t.Errorf("the root has stated that it is applied: %t, and says %v", said, o)
			}
		})
	}
}

// forgetRecords leaves a ledger as if all its records of a peer's commits had expired.
func (w cutWorld) forgetRecords(name, peer string) {
	l, saved := w.ledger(name), w.savedBy(name)
	for _, stream := range saved.Streams {
		if stream.Validators.Ledger == peer {
			stream.TakenRecords.Gone, stream.TakenRecords.GoneMs = stream.Received, w.nowMs
		}
	}
	must(0, l.Restart(testbed.Checkpoint{Store: l.Store, Saved: testbed.Encode(saved)}))
}
