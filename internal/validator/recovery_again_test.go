package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/archive"
)

func TestASecondCutRevivesNoBlockThatTheFirstGaveUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.noteEpochs()
	up := c.seats[:seven.Quorum]
	var files []string
	for range 2 {
		c.start(up...)
		c.add(0)
		c.checkpointedAnew(up...)
		c.stopTogether(up...)
		files = append(files, c.handIn(up[0])...)
	}
	loseAll := func() { c.empty(up...); c.loseFarewells(up...) }
	loseAll()
	first := c.wantFate(validator.Entering, validator.Recovery{Files: files[:1], Cut: c.byCut()}, up...)
	loseAll()
	again := validator.Recovery{Files: files, Cut: c.byCut()}
	c.wantFate(validator.Awaiting, again, up[0])
	if second := c.wantFate(validator.Entering, again, up...); second.Height != first.Height {
		t.Errorf("the first cut has kept block %d, and the second %d", first.Height, second.Height)
	}
}

func TestHistoryThatNoFolderHasIsMadeAgainFromTheShippedLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	pass, up := c.hastened(), c.seats[:seven.Quorum]
	c.ship(up[0])
	c.start(up...)
	pass(1, 0)
	c.until("it has shipped", up[0].hasShipped)
	pass(4, 0)
	c.stopTogether(up...)
	for _, v := range up {
		c.loseParts(v, "archive")
	}
	request := validator.Recovery{Storages: []*storage.Storage{up[0].Backup}}
	if found := c.wantFate(validator.Restored, request, up[0]); found.HistoryFrom != 1 {
		t.Error("its history begins at block", found.HistoryFrom)
	}
}

func TestHistoryIsCopiedAgainSoonAfterItsStorageIsEmptied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.seats[0]
	dir := c.ship(v)
	v.LocalHistoryBytes = 1 << 10
	pass, up := c.hastened(), c.seats[:seven.Quorum]
	c.start(up...)
	pass(8, 0)
	c.until("its oldest history has left its disk", func() bool {
		_, err := os.Stat(archive.PathOf(v.archiveDir(), 1))
		return err != nil && v.hasShipped()
	})
	c.must(os.Rename(filepath.Join(dir, "main"), filepath.Join(t.TempDir(), "lost")))
	c.watchdog.Reset(patience)
	c.until("its storage has that again", func() bool { return len(shelved(dir, v, "history/*-000000000001-*")) > 0 })
}
