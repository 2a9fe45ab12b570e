package validator

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/rule"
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
