package validator_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/blockpath"
)

func TestABackupStopsALedgerThatWasPutBackAndHasChangedASeatSince(t *testing.T) {
	t.Parallel()
	changeASeat := func(c *cluster, up []*seated) {
		c.start(up...)
		c.changeLastSeat()
	}
	for name, lost := range map[string]func(*cluster, []*seated){
		"a change of that seat": changeASeat,
		"two changes": func(c *cluster, up []*seated) {
			changeASeat(c, up)
			c.rotate(5)
			c.stop(c.seats[5])
		},
		"a cut": func(c *cluster, up []*seated) {
			c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...)
			c.start(up...)
			c.ready(up...)
		},
	} {
		t.Run("it has lost "+name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "simplex")
			up, putBack := c.withImages()
			shipper, backup, before, fifth := up[0], up[0].Backup, c.count, c.seats[5]
			lost(c, up)
			c.awaitCheckpoint(shipper)
			c.stopTogether(up...)
			putBack()
			c.watchdog.Reset(patience)
			shipper.Backup, c.count, c.decrees, c.seats[5] = nil, before, 0, fifth
			c.changeClient()
			changeASeat(c, up)
			c.stopTogether(up...)

			shipper.Backup = backup
			c.start(up...)
			for _, v := range up {
				if err := v.wait(); !errors.Is(err, blockpath.ErrRolledBack) {
					t.Error(v.Name, "has stopped with", err)
				}
			}
		})
	}
}
