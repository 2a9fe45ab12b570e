package watch

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

// An export is of the witness that is chosen. No certificate backs their heights, so the two highest are passed over.
func TestTheFurthestOfTheValidatorsThatAnswerIsChosen(t *testing.T) {
	var witnesses []Witness
	for _, height := range []uint64{900, 10, 900} {
		witnesses = append(witnesses, Witness{Inspection: &wire.Inspection{Height: height}})
	}
	var verdict error
	if w := choose(seven.Set(), witnesses); w.Height != 900 {
		verdict = fmt.Errorf("the state is that of block %d", w.Height)
	}
	knownbug.Expect(t, verdict, "that of block 10")
}
