package ledger_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// wantAnswer enacts a proposal, and demands an answer with some words. With none, it demands that it was enacted.
func (w *world) wantAnswer(at string, proposal *wire.Proposal, want string) {
	w.t.Helper()
	w.log = nil
	w.decree(w.ledger(at), proposal)
	for _, line := range w.log {
		fault, answered := strings.CutPrefix(line, at+": answer")
		if answered && strings.Contains(fault, want) && (fault == "") == (want == "") {
			return
		}
	}
	w.t.Fatalf("got %q, want an answer with %q", w.log, want)
}

func rotation(seat uint32, newcomer *wire.Validator) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: seat, Newcomer: newcomer}}}
}

func registration(validators *wire.ValidatorSet) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Peer{Peer: validators}}
}

func expulsion(ledger string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: ledger}}
}

func TestARotationThatWaitsGivesWayOnlyToOneOfTheSameSeat(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a, first, second := w.ledger("a"), testbed.Validator("first"), testbed.Validator("second")
	w.wantAnswer("a", rotation(5, first), "")
	w.wantAnswer("a", rotation(6, second), "seat 5 still waits for first")
	if waiting := a.View().Rotation; waiting.Seat != 5 {
		t.Fatalf("what waits is %v", waiting)
	}

	w.wantAnswer("a", rotation(5, second), "")
	if waiting := a.View().Rotation; waiting.Newcomer.Name != "second" {
		t.Fatalf("after another was given that seat, what waits is %v", waiting)
	}

	// Giving the seat to its present holder calls the rotation off, even if that holder is dead.
	holder := a.View().Validators.Validators[5]
	w.wantAnswer("a", rotation(5, holder), "")
	w.wantAnswer("a", rotation(6, second), "")
}

func TestAValidatorThatHasLeftIsGivenNoSeat(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a := w.ledger("a")
	var leavers []*wire.Validator
	for range 3 {
		leavers = append(leavers, a.View().Validators.Validators[5])
		w.rotate(a, 5)
	}
	for _, leaver := range leavers {
		w.wantAnswer("a", rotation(5, leaver), leaver.Name+" has already given up its seat")
		w.wantAnswer("a", rotation(2, leaver), leaver.Name+" has already given up its seat")
	}
	if waiting := a.View().Rotation; waiting != nil {
		t.Errorf("what waits is %v", waiting)
	}
}

func TestAnExpelledLedgerComesBackOnlyUnderTheValidatorsThatWereApproved(t *testing.T) {
	w := newWorld(t, "", nil)
	first := w.ledger("b").View().Validators
	w.rotate(w.ledger("b"), 0)
	w.submit(w.fresh("t", "b", "call a [ ]"))
	w.settle()
	w.wantAnswer("a", expulsion("b"), "")
	present := w.ledger("b").View().Validators
	namesake := proto.CloneOf(present)
	namesake.Validators[1] = testbed.Validator("stranger")
	for _, other := range []*wire.ValidatorSet{first, namesake} {
		w.wantAnswer("a", registration(other), "is known here under other validators, at epoch 1")
		if !w.ledger("a").View().Peers["b"].Expelled {
			t.Fatal("b is back")
		}
	}
	w.wantAnswer("a", registration(present), "")
}
