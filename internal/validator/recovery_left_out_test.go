package validator_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/cut"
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
		if err != nil {
			t.Error(err)
		}
	})
	c.watchdog.Reset(patience)
	c.wantFate(validator.Entering, request, up...)
	if count := c.countOf(up[1]); count != c.count {
		t.Errorf("the history that is kept had the count %d, and the cut leaves %d", c.count, count)
	}
}

// Every key has entered two cuts of the history that is given up. The operators take turns, and one folder is still of it.
func TestKeysLeaveTheCutsOfAHistoryThatIsGivenUpAndNeverReturn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.noteEpochs()
	up, putBack := c.withImages()
	up[0].Backup = nil
	before, last, givenUp := c.count, up[len(up)-1], []*validator.CutRequest{c.byCut(), c.byCut()}
	c.runCalls(up, 1)
	var other *cut.Draft
	for _, request := range givenUp {
		other = c.wantFate(validator.Entering, validator.Recovery{Cut: request}, up...).Draft
		c.watchdog.Reset(patience)
	}
	survivor, notes := t.TempDir(), map[*seated]string{}
	c.replaceFolder(survivor, last.Dir)
	for _, v := range up { // The images have notes of their own.
		notes[v], v.EpochFile = v.EpochFile, ""
	}
	putBack()
	c.count = before
	c.changeClient()
	c.start(up...)
	for c.add(0); up[0].health().Height <= other.Height; c.add(0) {
		c.watchdog.Reset(patience)
	}
	c.stopTogether(up...)
	for _, v := range up {
		v.EpochFile = notes[v]
	}
	c.replaceFolder(last.Dir, survivor)

	request := validator.Recovery{Files: c.handIn(up[:3]...)}
	found, err := c.recover(c.dryRun(request), up[0])
	if !errors.Is(err, validator.ErrTwoHistories) {
		t.Fatal("want two histories:", err)
	}
	request.Keep, request.Cut = histories(found.Histories).on(c, "the backup of "+up[0].Name), c.byCut()
	for n, v := range append(slices.Clone(up), up[:3]...) {
		c.watchdog.Reset(patience)
		if n == len(up)-1 {
			c.wantRefused("has been in a later epoch", validator.Recovery{Files: request.Files, Cut: request.Cut}, v)
		}
		if n < 3 {
			c.wantFate(validator.Awaiting, request, v)
		} else {
			c.wantFate(validator.Entering, request, v)
		}
	}
	c.wantFate(validator.Intact, request, up...)
	for _, old := range givenUp {
		c.wantRefused("has given it up", validator.Recovery{Folders: []string{survivor}, Keep: request.Keep, Cut: old}, up[0])
	}
	if count := c.countOf(last); count != c.count {
		t.Errorf("the history that is kept had the count %d, and the cut leaves %d", c.count, count)
	}
	c.watchdog.Reset(patience)
	c.start(up...)
	c.ready(up...)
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
