package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/wire"
)

// The root is cut to before a deal, at each step from its decision on. Only a commit that never left it is undone on both.
func TestACommitIsOnNeitherLedgerOnlyIfItHadReachedNoPeer(t *testing.T) {
	hops := []string{"ab", "ba", "ab", "ba"}
	for steps := 2; steps <= len(hops); steps++ {
		w := newCutWorld(t, nil)
		kept, sale := w.ledger("a").Checkpoint(), w.call("sale", "a", "put k 1 call b [ put k 1 ]")
		w.submit(sale)
		w.hops(hops[:steps]...)
		if o := w.statusOf("sale"); o.Status != wire.Status_STATUS_COMMITTED || o.Applied != (steps == len(hops)) {
			t.Fatalf("after %d steps the root says %v", steps, o)
		}
		w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		reached := steps > 2
		if w.expect(map[string]bool{"a": false, "b": reached}, "k"); reached {
			w.wantSaleDroppedBy("a")
			continue
		}
		w.submit(sale)
		w.run()
		w.expect(map[string]bool{"a": true, "b": true}, "k")
	}
}
