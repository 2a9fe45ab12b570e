package validator_test

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullPart has one part of a folder on a disk of its own, which is full.
type fullPart struct {
	vfs.FS
	part string
}

func (f fullPart) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if filepath.Base(path) == f.part {
		return vfs.DiskUsage{AvailBytes: full, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: roomy, TotalBytes: 1 << 40}, nil
}

func TestTheDiskOfEachPartIsWatched(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	for seat, part := range []string{"archive", "order", "state"} {
		v := c.seats[seat]
		v.Files = fullPart{vfs.Default, part}
		c.start(v)
		c.until("it refuses for its "+part, func() bool { return v.reports("disk_refusing") })
	}
}
