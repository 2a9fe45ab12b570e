package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/testing/seven"
)

func TestHistoryIsPrunedOnlyOnceItIsShippedOrTheDiskIsTight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	shipper, cramped, unshipped := up[0], up[1], up[2]
	dir := c.ship(shipper)
	cramped.Backup = shipper.Backup
	c.must(os.Rename(dir, dir+".down"))
	shipper.giveDisk(vfs.Default, 1<<40)
	disk := cramped.giveDisk(vfs.Default, 1<<40)
	for _, v := range up[:3] {
		v.ArchiveBytes = localHistory
	}
	hasPruned := func(v *seated) bool {
		_, err := os.Stat(filepath.Join(v.Dir, "archive", "00000000000000000001"))
		return err != nil
	}
	awaitPruning := func(v *seated) {
		c.watchdog.Reset(patience)
		c.until(v.Name+" has pruned", func() bool { c.add(0); return hasPruned(v) })
	}
	c.start(up...)
	awaitPruning(unshipped)
	c.awaitCheckpoint(shipper)
	c.stop(shipper)
	c.start(shipper)
	if c.add(0); hasPruned(shipper) || hasPruned(cramped) {
		t.Fatal("history has been pruned while the storage was down")
	}
	disk.free.Store(400 << 20) // This is still above the reserve, so calls are taken.
	awaitPruning(cramped)
	c.must(os.Rename(dir+".down", dir))
	if awaitPruning(shipper); len(shelved(dir, shipper, "history/*-000000000001-*")) == 0 {
		t.Error("its first blocks have not been shipped")
	}
}
