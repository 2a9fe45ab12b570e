package ledger_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
)

// journal/bugs/cut-loses-what-was-to-come.md says why this fails.
func TestACutLosesNoRotationThatWasWaiting(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.enactAtA(rotation(0, testbed.Validator("newcomer")))
	var verdict error
	if w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d"); a.View().Rotation == nil {
		verdict = errors.New("no rotation waits")
	}
	knownbug.Expect(t, verdict, "no rotation waits")
}
