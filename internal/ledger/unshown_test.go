package ledger_test

import (
	"errors"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

// The root has two histories from the moment at which b's vote is on its way. The cut keeps one that commits the sale at once,
// and b has had the other's batches under the same numbers.
func (w cutWorld) cutToTheOtherHistory(other string) {
	w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
	w.flow("a", "b")
	first, kept := w.ledger("a"), must(w.ledger("a").Twin())
	w.ledgers[0] = kept
	w.flow("b", "a")
	w.ledgers[0] = first
	for id := range 3 {
		w.submit(w.call(strconv.Itoa(id), "a", "call b [ claim ]"))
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
	var verdict error
	if o := w.statusOf("sale"); o.Applied && len(o.DroppedBy) == 0 {
		verdict = errors.New("the root calls it applied")
	}
	knownbug.Expect(t, verdict, "calls it applied")
}
