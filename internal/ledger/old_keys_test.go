package ledger_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/knownbug"
)

// worldWithAnOldSecret has a contract that ran before ids were escaped, with a key that nobody may read.
func worldWithAnOldSecret(t *testing.T) *world {
	w := newWorld(t, "a secret/1 {}", nil)
	for _, format := range []uint32{2, 3, limits.Format} {
		w.runIn(format)
	}
	return w
}

func TestACallProbesNoHiddenKeyWhileRawIDsAreUnlocated(t *testing.T) {
	w := worldWithAnOldSecret(t)
	for _, id := range []string{"secret/1", "secret/2"} {
		w.runAs("bob", id, "claim", "refused conflict at a: contract s ran before ids were escaped")
	}
	w.runAs("bob", "public/1", "claim", "committed")
	w.runAs("bob", "secret3", "claim", "committed")
	w.activateWith(1, underPaid)
	for _, id := range []string{"secret/1", "secret/2"} {
		w.runAs("alice", id, "claim", "committed")
	}
}

func TestACallProbesNoHiddenKeyAmongTheRawIDs(t *testing.T) {
	w := worldWithAnOldSecret(t)
	w.activateWith(1, underPaid)
	w.runAs("alice", "approve", "put paid/secret/1 yes", "committed")
	w.runAs("bob", "secret/2", "pay", "committed")
	w.runAs("bob", "secret/1", "pay", "secret/1")
	var verdict error
	if w.ledger("a").State()["s/paid/secret%2F1"] == "" {
		verdict = errors.New("the outcome shows the key")
	}
	knownbug.Expect(t, verdict, "shows the key")
}
