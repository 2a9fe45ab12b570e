package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

func TestAnEmptiedLeaverErasesItsKeysAfterACut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, leaver := c.seats[:6], c.newValidator("leaver")
	leaver.Genesis, leaver.Ledger, leaver.EpochFile = up[0].Genesis, up[0].Ledger, filepath.Join(t.TempDir(), "epoch")
	seatByCut := func(newcomer *seated) {
		c.watchdog.Reset(patience)
		c.checkpointed(up...)
		c.stopTogether(up...)
		terms := c.byCut()
		terms.Seats = map[int]*wire.Validator{6: newcomer.public}
		c.wantFate(validator.Entering, validator.Recovery{Cut: terms}, up...)
		c.start(up...)
		c.ready(up...)
	}
	c.start(up...)
	c.add(0)
	seatByCut(leaver)
	c.start(leaver)
	c.until("it has noted its epoch", func() bool { _, err := os.Stat(leaver.EpochFile); return err == nil })
	c.stop(leaver)
	c.empty(leaver)
	seatByCut(c.newValidator("heir"))
	c.start(leaver)
	c.until("it has erased its keys", leaver.erased.Load)
}
