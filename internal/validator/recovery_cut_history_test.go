package validator_test

import (
	"errors"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
)

// The backup has a call and then a cut. The folders were put back to before both, and have since had a handover but no cut.
func TestOnlyACutGivesUpACallFromBeforeAnotherHistorysCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	shipper, backup, before := up[0], up[0].Backup, c.count
	c.runCalls(up, 1)
	c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...)
	c.start(up...)
	c.ready(up...)
	c.awaitCheckpoint(shipper)
	c.stopTogether(up...)
	c.watchdog.Reset(patience)
	putBack()
	shipper.Backup, c.count = nil, before
	c.changeClient()
	c.start(up...)
	c.add(0)
	c.rotate(6)
	c.add(0)
	c.awaitCheckpoint(shipper)
	c.stopTogether(append(slices.Clone(up), c.seats[6])...)
	c.watchdog.Reset(patience)

	request := validator.Recovery{Storages: []*storage.Storage{backup}}
	found, err := c.recover(c.dryRun(request), up...)
	if !errors.Is(err, validator.ErrTwoHistories) {
		t.Fatal("want two histories:", err)
	}
	request.Keep = histories(found.Histories).on(c, "the folder of")
	c.wantFate(validator.Forgetful, request, up...)
	c.wantKept(request.Keep, c.count, request, up)
}
