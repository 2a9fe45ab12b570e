package validator_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
)

// The folders were put back to before a cut, and have confirmed a call beyond the height at which that cut had ended their epoch.
func TestTheCutOfAHistoryThatIsLeftOutTakesNoBlockFromTheOneThatIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	before := c.count
	up[0].Backup = nil
	c.runCalls(up, 1)
	noted := filepath.Join(t.TempDir(), "epoch")
	up[0].EpochFile = noted
	other := c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...).Draft
	up[0].EpochFile = ""
	putBack()
	c.count = before
	c.changeClient()
	c.start(up...)
	for up[0].health().Height < other.Height {
		c.add(0)
		c.watchdog.Reset(patience)
	}
	c.add(0)
	c.stopTogether(up...)

	request := validator.Recovery{Evidence: []validator.Evidence{{Holder: "a receipt", Certificate: cut.Certificate(other.File)}}}
	found, err := c.recover(c.dryRun(request), up...)
	if !errors.Is(err, validator.ErrTwoHistories) {
		t.Fatal("want two histories:", err)
	}
	request.Keep, request.Cut = histories(found.Histories).on(c, "the folder of"), c.byCut()
	t.Run("even if the drafter has entered it", func(t *testing.T) {
		drafter := &seated{Config: up[0].Config}
		drafter.EpochFile = noted
		found, err := c.recover(c.dryRun(request), append([]*seated{drafter}, up[1:]...)...)
		if err == nil && found.Height < other.Height {
			err = fmt.Errorf("the chosen history is cut short at block %d", found.Height)
		}
		knownbug.Expect(t, err, "cut short at block")
	})
	c.watchdog.Reset(patience)
	c.wantFate(validator.Entering, request, up...)
	if count := c.countOf(up[1]); count != c.count {
		t.Errorf("the history that is kept had the count %d, and the cut leaves %d", c.count, count)
	}
}

// Machines were put back twice to the block that a cut had kept. A folder has one of their histories, and a longer log the other.
func TestTwoHistoriesThatACutHasGivenUpMakeNeitherLookDamaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	for _, v := range up {
		v.LogBytes = 0
	}
	c.runCalls(up, 1)
	putBack, before := c.takeImages(up...), c.count
	file := c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...).Draft.File
	goOn := func(calls int) {
		putBack()
		c.count = before
		c.changeClient()
		c.runCalls(up, calls)
	}
	goOn(8)
	longer := &seated{Config: validator.Config{Dir: t.TempDir()}}
	c.replaceFolder(longer.Dir, up[1].Dir)
	c.loseParts(longer, "state")
	goOn(1)

	shown := validator.Evidence{Holder: "a receipt", Certificate: cut.Certificate(file)}
	c.wantFate(validator.Forgetful, validator.Recovery{Folders: []string{longer.Dir}, Evidence: []validator.Evidence{shown}}, up...)
}
