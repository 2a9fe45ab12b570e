package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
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
	w.activateWith(1, &wire.RawIds{Prefixes: []string{"secret", "public"}})
	for _, id := range []string{"secret/1", "secret/2"} {
		w.runAs("bob", id, "claim", "refused conflict at a: contract s may have a key from this id that none of the signers may read")
	}
	if there, absent := w.outcomes["secret/1"].Fault, w.outcomes["secret/2"].Fault; !proto.Equal(there, absent) {
		t.Errorf("a key that is there gives %v, and another %v", there, absent)
	}
	w.runAs("bob", "public/1", "claim", "committed")
	w.runAs("bob", "secret3", "claim", "committed")
}
