package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

func TestHoldsEndThoughAPeerWithExpiredRecordsStaysInFormatFive(t *testing.T) {
	w := newCutWorldOfFormatFive(t, &wire.Limits{IdRetentionMs: 1000})
	w.switchFormat("b")
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.hops("ab")
	w.outliveRecords()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.enact("a", reconciled("c"))
	w.linger()
	var err error
	if holds := w.holds(); len(holds) > 0 {
		err = fmt.Errorf("still held: %v", holds)
	}
	knownbug.Expect(t, err, "still held")
}
