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

// The backup's last block follows the ledger's latest cut, and contradicts its blocks. But it also follows another handover,
// so the shipper takes it for a rival's, warns, and shows it to nobody.
func TestABackupStopsALedgerThatWasPutBackAndHasChangedASeatSince(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	shipper, backup, before := up[0], up[0].Backup, c.count
	changeASeat := func() {
		c.start(up...)
		c.rotate(6)
		c.stop(c.seats[6])
	}
	changeASeat()
	c.awaitCheckpoint(shipper)
	c.stopTogether(up...)
	putBack()
	c.watchdog.Reset(patience)
	shipper.Backup, c.count, c.decrees = nil, before, 0
	c.changeClient()
	changeASeat()
	c.stopTogether(up...)

	shipper.Backup = backup
	c.start(up...)
	c.until("the shipper has read its backup", func() bool { return shipper.warns("rival cut") })
	c.awaitBlocks(shipper, 2)
	var verdict error
	if _, err := c.client.Do(c.ctx, addition); err == nil {
		verdict = errors.New("the ledger confirms a call beside that backup")
	}
	knownbug.Expect(t, verdict, "confirms a call")
}
