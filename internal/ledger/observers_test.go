package ledger_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func observation(observer *wire.Validator) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Observer{Observer: observer}}
}

func TestAnObserverNeedsANameAndKeysOfItsOwn(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a, first := w.ledger("a"), testbed.Validator("first")
	w.wantAnswer("a", observation(first), "")

	seated := a.View().Validators.Validators[5]
	w.wantAnswer("a", observation(seated), seated.Name+" has that name or that node key")
	twin := proto.CloneOf(first)
	twin.Name = "twin"
	w.wantAnswer("a", observation(twin), "first has that name or that node key")
	unreachable := testbed.Validator("unreachable")
	unreachable.PeerAddress = "nowhere"
	w.wantAnswer("a", observation(unreachable), "malformed")
	w.rotate(a, 5)
	w.wantAnswer("a", observation(seated), "has already given up its seat")

	if observers := a.View().Observers; len(observers) != 1 || !a.View().OnlyObserves(first.NodeKey) {
		t.Fatalf("the observers are %v", observers)
	}
}

func TestObserversAreBoundedReplacedAndRemovedByName(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a := w.ledger("a")
	for n := range limits.Observers {
		w.wantAnswer("a", observation(testbed.Validator(fmt.Sprint("observer", n))), "")
	}
	extra := testbed.Validator("extra")
	w.wantAnswer("a", observation(extra), "at most 8 observers")

	extra.Name = "observer0"
	w.wantAnswer("a", observation(extra), "")
	if view := a.View(); view.IsObserver(testbed.Validator("observer0").NodeKey) || !view.IsObserver(extra.NodeKey) {
		t.Fatalf("after one was replaced, the observers are %v", view.Observers)
	}
	w.wantAnswer("a", observation(&wire.Validator{Name: "observer0"}), "")
	w.wantAnswer("a", observation(&wire.Validator{Name: "a-0"}), "no observer a-0") // It has a seat.
	if view := a.View(); view.IsObserver(extra.NodeKey) || len(view.Observers) != limits.Observers-1 {
		t.Fatalf("after one was removed, the observers are %v", view.Observers)
	}
}
