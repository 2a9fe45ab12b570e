package validator

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/wire"
)

func TestOnlyHandoversThatNoCutHasUndoneShowASeat(t *testing.T) {
	noted := []*wire.Certificate{{Header: []byte("a")}, {Header: []byte("b")}, {Header: []byte("c")}}
	for name, test := range map[string]struct {
		// chain has the header of each handover that peers show. The last is a cut, which keeps blocks of an epoch.
		chain string
		kept  uint64
		want  int
	}{
		"a cut that it has noted":            {"ab", 0, 3},
		"a later cut":                        {"abcx", 3, 3},
		"a cut that follows lost handovers":  {"abcx", 1, 3},
		"a cut that has missed the last one": {"abx", 1, 2},
		"a rival of its own cut":             {"ax", 1, 1},
	} {
		last := uint64(len(test.chain) - 1)
		cut := anchor.Header{Header: &wire.Header{Epoch: last, Cut: &wire.Cut{KeptEpoch: test.kept}}}
		cut.Encoded = []byte(test.chain[last:])
		followed := func(epoch uint64) *wire.Certificate {
			return &wire.Certificate{Header: []byte{test.chain[min(epoch, last)]}}
		}
		if got := len(notUndone(noted, []anchor.Header{cut}, followed)); got != test.want {
			t.Errorf("after %s, %d handovers count", name, got)
		}
	}
}
