package validator_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator"
)

// The liar and the four lost seats have certified another block, which the two honest survivors never saw, and no receipt shows.
func TestALiarAmongThreeSurvivorsPassesOffNoSkippedBlock(t *testing.T) {
	t.Parallel()
	var verdict error
	if keepsSkippedBlock(t, false, false) {
		verdict = errors.New("the cut keeps the skipped block")
	}
	knownbug.Expect(t, verdict, "keeps the skipped block")
}

// Two liars go back to their images, and sign with two honest seats that have been down since those were taken.
func TestTwoLiarsHideNoBlockFromAWholeCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	signers, liars := c.seats[:4], c.seats[2:4]
	c.start(c.seats...)
	c.add(0)
	c.checkpointed(c.seats...)
	c.stopTogether(c.seats...)
	putBack := c.takeImages(liars...)
	c.start(c.seats[2:]...)
	c.add(0)
	c.stopTogether(c.seats[2:]...)
	putBack()
	if c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, signers...).Draft.Cut.GetWhole() {
		t.Error("the cut is whole without the last call")
	}
}
