package validator

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

func TestATrialWithTheSameKeysErasesNoNote(t *testing.T) {
	file := filepath.Join(t.TempDir(), "node.key.epoch")
	consortium := func(n int) Config { return Config{EpochFile: file, Genesis: &genesis.File{ID: []byte{byte(n % 2)}}} }
	for n := 1; n <= 4; n++ { // The two take turns, and each gets further.
		handovers := slices.Repeat([]*wire.Certificate{{}}, n)
		if err := errors.Join(consortium(n).writeEpoch(handovers), consortium(n).noteSignedCut(uint64(n))); err != nil {
			t.Fatal(err)
		}
		for _, want := range []int{n - 1, n} {
			cfg := consortium(want)
			epoch, err := cfg.notedEpoch()
			ended, _, cutErr := cfg.signedCut()
			if got := []int{int(epoch), int(ended), len(cfg.notedHandovers())}; !slices.Equal(got, []int{want, want, want}) {
				t.Errorf("in turn %d, the epoch, the cut and the handovers are %v, want %d: %v", n, got, want, errors.Join(err, cutErr))
			}
		}
	}
}
