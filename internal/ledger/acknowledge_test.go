package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestOnlyCommitsAreAcknowledgedAtOnceWhileAPeerIsInTouch(t *testing.T) {
	w := newWorld(t, "", nil)
	a, b := w.ledger("a"), w.ledger("b")
	w.meet()
	// A dry run ends with an abort.
	play := func(id string) (answers int) {
		before := len(b.Sent("a"))
		call := w.call(id, "a", "call b [ put k 1 ]")
		call.DryRun = strings.HasPrefix(id, "dry")
		w.submit(call)
		w.settle()
		return len(b.Sent("a")) - before
	}
	for i := range 3 {
		if answers := play(fmt.Sprint("dry", i)); answers != 1 {
			t.Fatalf("b sent %d batches for a tree that was aborted, want only its result", answers)
		}
	}
	if answers := play("real"); answers != 2 || a.View().Peers["b"].Acknowledged != a.View().Peers["b"].Sent {
		t.Fatalf("b sent %d batches for a commit, want its result and an acknowledgement", answers)
	}

	sent := b.Sent("a")
	for n, want := range map[int]bool{len(sent) - 1: true, len(sent): false} {
		parcel, err := stream.Unpack(limits.Format, b.Delivery(a, uint64(n), uint64(n)), testbed.Consortium, "a")
		if err != nil || parcel.Urgent() != want || sent[n-1].Urgent != want {
			t.Errorf("batch %d of %d should have urgency %v (%v)", n, len(sent), want, err)
		}
	}

	w.cut["b>a"] = true
	w.submit(w.call("lost", "a", "call b [ put k 2 ]"))
	if w.pass(limits.SuspectAfterMs + 3*limits.TickMs); !a.View().Peers["b"].Suspected {
		t.Error("a call that asked for no acknowledgement did not lead to suspicion")
	}
}
