package ledger_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestAHolderThatAcceptsACutInFormatFiveDoesNotCommitWhatItHasDenied(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	w.switchFormat("b") // In format 5 it would stay in doubt after a loss.
	undecided, _ := w.holdSaleAtC()
	b, c := w.ledger("b"), w.ledger("c")
	sale := c.Holds("", "a")[0].Serial
	file := must(w.ledger("a").Cut(undecided, ledger.CutTerms{}))
	clear(w.cut)
	w.accept(file, "c", "d")
	w.linger()
	w.cut["a>c"] = true
	w.wantAnswer("b", testbed.Acceptance(file), "")
	w.linger()
	if holds := b.Holds("", "a"); len(holds) > 0 {
		t.Fatal("b has not had the root's word, and holds", holds)
	}
	w.wantAnswer("c", expulsion("a"), "")
	w.decree(c, commitOn(sale))
	_, atB := b.State()["s/k"]
	_, atC := c.State()["s/k"]
	var verdict error
	if atC && !atB {
		verdict = errors.New("c has committed the sale with no guess, and b has aborted it")
	}
	knownbug.Expect(t, verdict, "committed the sale with no guess")
}
