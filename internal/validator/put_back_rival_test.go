package validator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

func TestNoShippedBlockThatMayFollowARivalCutIsAWitness(t *testing.T) {
	state, own, rival := make([]byte, sha256.Size), bytes.Repeat([]byte{1}, sha256.Size), bytes.Repeat([]byte{2}, sha256.Size)
	set := &wire.ValidatorSet{Epoch: 1}
	rotated, cut := &ledger.View{Validators: set}, &ledger.View{Validators: set, Cuts: 1, CutDigest: own}
	for name, test := range map[string]struct {
		view   *ledger.View
		format rule.Rule
		cuts   uint32
		after  []byte
		want   bool
	}{
		"no cut":                 {rotated, rule.CutsNamed, 0, nil, true},
		"no cut, in format 5":    {rotated, rule.Cuts, 0, nil, true},
		"its own cut":            {cut, rule.CutsNamed, 1, own, true},
		"a rival":                {cut, rule.CutsNamed, 1, rival, false},
		"an unnamed cut":         {cut, rule.Cuts, 1, nil, false},
		"a dropped rotation":     {cut, rule.CutsNamed, 0, nil, false},
		"a dropped, unnamed cut": {rotated, rule.Cuts, 1, nil, false},
	} {
		header := &wire.Header{Epoch: 1, Cuts: test.cuts, StateDigest: slices.Concat(state, test.after, []byte{byte(test.format)})}
		if got := isOfEpoch(test.view, header); got != test.want {
			t.Errorf("a block after %s is a witness: %v", name, got)
		}
	}
}

// The same header may follow a rival, as "an unnamed cut" does above, and one liar could then stop a sound ledger with it.
func TestAShippedBlockOfFormat5IsAWitnessAfterTheLedgersOwnCut(t *testing.T) {
	view := &ledger.View{Validators: &wire.ValidatorSet{Epoch: 1}, Cuts: 1, CutDigest: bytes.Repeat([]byte{1}, sha256.Size)}
	var verdict error
	if !isOfEpoch(view, &wire.Header{Epoch: 1, Cuts: 1, StateDigest: append(make([]byte, sha256.Size), byte(rule.Cuts))}) {
		verdict = errors.New("the ledger passes over its own lost block")
	}
	knownbug.Expect(t, verdict, "passes over")
}
