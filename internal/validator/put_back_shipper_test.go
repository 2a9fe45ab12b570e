package validator_test

import (
	"errors"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// The shipper finds the lost blocks while every other seat is down, and is restarted before any of those starts.
func TestAShipperThatFindsAPutBackAloneStaysUntilItHasToldTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	shipper, backup, before := up[0], up[0].Backup, c.count
	c.start(up...)
	c.add(0)
	c.awaitCheckpoint(shipper)
	c.stopTogether(up...)
	putBack()
	c.watchdog.Reset(patience)
	shipper.Backup, c.count = nil, before
	c.changeClient()
	c.start(up...)
	c.add(0)
	c.checkpointedAnew(up...)
	c.stopTogether(up...)
	c.watchdog.Reset(patience)

	shipper.Backup = backup
	for restarts := range 2 {
		if restarts > 0 {
			c.stop(shipper)
			shipper.Backup = nil // What it has found does not depend on the storage any more.
		}
		c.start(shipper)
		c.until("the shipper has found the lost blocks", func() bool {
			select {
			case <-shipper.ended:
				t.Fatal("it has stopped alone:", shipper.err)
			default:
			}
			return strings.Contains(shipper.health().Stalled, "rolled back")
		})
	}
	c.start(up[1:]...)
	for _, v := range up[1:] {
		if err := v.wait(); !errors.Is(err, blockpath.ErrRolledBack) {
			t.Error(v.Name, "has stopped with", err)
		}
	}
	for _, err := range []error{shipper.wait(), validator.Run(c.ctx, shipper.Config)} {
		if err == nil || !strings.Contains(err.Error(), "a shipped backup has seen its block") {
			t.Error("the shipper has ended with", err)
		}
	}
}
