package archive_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestALimitDropsOnlyWhatHasBeenShipped(t *testing.T) {
	const step = 3 * limit / leafBytes
	dir, height := t.TempDir(), uint64(0)
	for _, shippedBelow := range []uint64{1, 1, step} {
		a, err := archive.OpenShipped(vfs.Default, dir, height, limit, func(_, end uint64) bool { return end > shippedBelow })
		must(t, err)
		for range step {
			height++
			must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
		}
		if first, _ := a.Span(); first > shippedBelow || first+step/4 < shippedBelow {
			t.Errorf("it begins at block %d, and those below %d are shipped", first, shippedBelow)
		}
		must(t, a.Close())
	}
}

func TestHistoryMovesToStorageOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, b := t.TempDir(), newBucket()
		b.delay = 2 * time.Minute
		a := cooled(t, dir, 0, b, "first", nil)
		if runFor(t, 10*time.Minute, newNetwork(t).add(a, 0)); a.LocalFrom() == 1 {
			t.Error("nothing has moved:", a.Warning())
		}
	})
}
