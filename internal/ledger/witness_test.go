package ledger_test

import (
	"testing"

	"harbourline.example/calltree/wire"
)

// A restored ledger learns that its backup lacks a block only from a peer that holds a certificate of it.
func TestPeersWitnessFencesAndSettlements(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	serial := w.strand("t")
	w.wantAnswer("c", expulsion("a"), "")
	w.cut["d>c"] = true // A peer that c suspects may be back before the restore.
	w.submit(w.fresh("doubt", "c", "call d [ ]"))
	w.pass(leaseMs)
	if !w.ledger("c").View().Peers["d"].Suspected {
		t.Fatal("c does not suspect d")
	}
	for _, change := range []*wire.Proposal{
		fence("a", serial), settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: true, Fenced: true}),
	} {
		before := w.ledger("c").View().Peers
		w.wantAnswer("c", change, "")
		w.settle()
		for _, name := range []string{"b", "d"} {
			if w.ledger(name).View().Peers["c"].Received <= before[name].Sent {
				t.Errorf("%s has seen nothing of the block with %v", name, change)
			}
		}
	}
}
