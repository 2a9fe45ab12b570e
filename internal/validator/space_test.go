package validator

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADiskIsFullOnceTheNextCheckpointWouldTakeItsReserve(t *testing.T) {
	disks := slices.Repeat([]vfs.DiskUsage{{AvailBytes: reserveBytes + 100<<20, TotalBytes: 1 << 40}}, len(parts))
	for inFlight, want := range map[uint64]bool{99 << 20: false, 101 << 20: true, 1 << 30: true} {
		var s space
		s.inFlight.Store(inFlight)
		if full, _ := s.judge(disks, reserveBytes); full != want {
			t.Errorf("with %d MiB in flight, full is %t", inFlight>>20, full)
		}
	}
}
