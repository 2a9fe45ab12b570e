package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/wire"
)

func TestAHolderThatLosesItsRootsCutTakesNoReceiptOfALostBlock(t *testing.T) {
	w := newCutWorld(t, nil)
	_, root, serial, receipt := w.commitUnheard()
	c := w.ledger("c")
	holder := c.Checkpoint()
	ofRoot := must(w.ledger("a").Cut(root, ledger.CutTerms{}))
	clear(w.cut)
	w.accept(ofRoot, "b", "c", "d")
	w.linger()
	w.expect(map[string]bool{"b": false, "c": false}, "k")
	var file *wire.Succession
	for range 2 {
		file = must(c.Cut(holder, ledger.CutTerms{Handovers: file.GetHandovers()}))
		w.accept(file, "b", "d")
		w.wantAnswer("c", expulsion("a"), "")
		w.run()
		w.wantAnswer("c", commitBy(serial, receipt), "does not show")
	}
	w.accept(ofRoot, "c")
	w.accept(file, "a")
	w.linger()
	w.expect(map[string]bool{"b": false, "c": false}, "k")
}
