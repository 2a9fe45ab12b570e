package watch

import (
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestTwoLiarsAndTwoLaggardsCannotHideACommit(t *testing.T) {
	fates := map[rune]wire.Fate{'c': wire.Fate_FATE_COMMITTED, 'd': wire.Fate_FATE_IN_DOUBT, 'n': wire.Fate_FATE_UNSPECIFIED}
	for said, want := range map[string]rune{"nnnnccc": 'c', "nnnncc": 0, "nnddc": 0, "ccnnnnn": 'n', "nnddd": 'd', "cc": 0, "": 0} {
		var reports []*wire.FateResponse
		for _, word := range said {
			reports = append(reports, &wire.FateResponse{Fate: fates[word]})
		}
		if got := agreedFate(seven.Set(), reports); (got == nil) != (want == 0) || got.GetFate() != fates[want] {
			t.Errorf("%q gives %v", said, got)
		}
	}
}
