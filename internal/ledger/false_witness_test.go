package ledger_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

// Ledger d is faulty as a whole, and a liar on c has read the secret of c's vote for it.
func TestAFaultyLedgerAndOneLiarCannotCommitARejectedTree(t *testing.T) {
	w := newWorld(t, "c f 0", nil)
	a, c := w.ledger("a"), w.ledger("c")
	w.submit(w.fresh("t", "a", "call c [ add f 1 ] add none -1"))
	w.deliver(a, c)
	w.cut["a>c"] = true
	w.wantEnding("t", "rejected")
	w.expelRootEverywhere()

	saved := new(ledgerpb.Saved)
	must(0, saved.UnmarshalVT(c.Save()))
	serial, proof := saved.Presences[0].Tree.Serial, request.CommitProof([]string{"c"}, saved.Presences[0].Secrets)
	claim := &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: proof}
	w.decree(c, commitOn(serial, w.ledger("d").SignFate(w.question("c", "d", serial), claim, 0b1111111)))

	const issue = "a rejected tree has been settled as committed"
	var verdict error
	if w.balance("c", "f") != 0 {
		verdict = errors.New(issue)
	}
	knownbug.Expect(t, verdict, issue)
}
