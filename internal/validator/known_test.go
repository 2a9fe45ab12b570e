package validator

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

// A validator erases its keys only if it knows that it has had a seat. This one had its seat after the cut, which cannot have
// undone that.
func TestAnEmptiedLeaverKnowsOfItsSeatAfterACut(t *testing.T) {
	n := new(node)
	noted := &wire.ValidatorSet{Epoch: 2, Validators: []*wire.Validator{{NodeKey: n.self[:]}}}
	if n.lastSeat(noted) != noted {
		t.Fatal("it knows of no seat even with no cut")
	}
	n.cuts.add(anchor.Header{Header: &wire.Header{Cut: &wire.Cut{Number: 1}, Next: &wire.ValidatorSet{Epoch: 1}}})
	var verdict error
	if n.lastSeat(noted) == nil {
		verdict = errors.New("it knows of no seat, and so keeps its keys")
	}
	knownbug.Expect(t, verdict, "keeps its keys")
}
