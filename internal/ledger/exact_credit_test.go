package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// The debits take turns at a lock that the younger credit needs. They have the usual deadline, and the credit is just enough.
func TestTwoOrdinaryDebitsAndTheirExactCreditAllCommitInTenSeconds(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	spends := []*wire.Call{
		w.fresh("one", "a", "update order call c [ ] call b [ add f -10 ]"), w.fresh("two", "a", "update order call b [ add f -10 ]"),
	}
	w.cut["a>c"] = true
	w.submit(spends...)
	w.submit(w.fresh("fund", "a", "call b [ add f 20 ] update order"))
	w.settle()
	w.heal()
	for range 200 {
		w.pass(50)
		for _, spend := range spends {
			if last := w.outcomes[spend.Id]; last.GetStatus() == wire.Status_STATUS_REFUSED {
				w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(spend, last.Attempt+1)}})
			}
		}
	}
	w.wantCommitted("fund", "one", "two")
}
