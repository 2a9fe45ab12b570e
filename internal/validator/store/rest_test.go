package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyCompactionsThatCanWaitRestOnACrowdedMachine(t *testing.T) {
	for name, c := range map[string]struct {
		category       vfs.DiskWriteCategory
		crowding       time.Duration
		overdue, rests bool
	}{
		"crowded":        {compactions, time.Second, false, true},
		"cores to spare": {compactions, time.Millisecond, false, false},
		"overdue":        {compactions, time.Second, true, false},
		"a checkpoint":   {vfs.WriteCategoryUnspecified, time.Second, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDisk(vfs.NewMem(), "", nil, nil)
			d.Crowded(c.crowding)
			d.resting.overdue.Store(c.overdue)
			file, err := d.fuse.Create("table", c.category)
			if err != nil {
				t.Fatal(err)
			}
			const turns = 10
			began, want := time.Now(), turns*turn
			for range turns {
				time.Sleep(turn)
				_, _ = file.Write([]byte("block")) // The fuse never returns a failure.
			}
			if c.rests {
				want *= 1 + mostRests
			}
			if took := time.Since(began); took != want {
				t.Errorf("%s: it took %v, not %v", name, took, want)
			}
		})
	}
}
