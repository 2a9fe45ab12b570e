package govern

import (
	"bytes"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

var consortium = bytes.Repeat([]byte{1}, 32)

func approvedRemoval(t testing.TB, member string) (motion *Motion, file []byte) {
	t.Helper()
	removal := &wire.Proposal_Member{Member: &wire.Member{Name: member}}
	motion, err := Propose(consortium, &wire.Proposal{Ledger: "cash", Change: removal})
	if err == nil {
		err = motion.Approve(identity.GenerateKey())
	}
	if err == nil {
		file, err = motion.Marshal()
	}
	if err != nil {
		t.Fatal(err)
	}
	return motion, file
}

func TestApprovalsHoldOnlyForTheProposalThatWasApproved(t *testing.T) {
	alice, file := approvedRemoval(t, "alice")
	if _, err := Parse(consortium, file); err != nil {
		t.Fatal(err)
	}
	if _, err := Parse(consortium, bytes.Replace(file, []byte("alice"), []byte("carol"), 1)); err == nil {
		t.Error("a changed proposal was read")
	}
	if _, err := Parse(make([]byte, 32), file); err == nil {
		t.Error("another consortium's proposal was read")
	}
	if carol, _ := approvedRemoval(t, "carol"); alice.Merge(carol) == nil {
		t.Error("different proposals were merged")
	}
}

func FuzzParse(f *testing.F) {
	_, file := approvedRemoval(f, "alice")
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		motion, err := Parse(consortium, file)
		if err != nil {
			return
		}
		written, _ := motion.Marshal()
		if again, err := Parse(consortium, written); err != nil || again.Digest() != motion.Digest() {
			t.Fatalf("what was read cannot be passed on: %v", err)
		}
	})
}
