package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction takes a whole core for a second or more, at its validator's priority. A crowded machine has far less to spare,
// so its blocks would be late for many seconds. Compactions there take turns of work and rest instead.
const (
	compactions vfs.DiskWriteCategory = "pebble-compaction"
	// A turn is followed by one rest of the same length for each crowdingPerRest, up to mostRests.
	turn            = 4 * time.Millisecond
	crowdingPerRest = 25 * time.Millisecond
	mostRests       = 5
	// restlessDepth is how far level 0 may pass the depth that calls for a compaction before they stop resting.
	restlessDepth = 6
)

// resting is a file system on which compactions rest.
type resting struct {
	vfs.FS
	crowding atomic.Int64
	// overdue says that compactions are not keeping up.
	overdue atomic.Bool
}

// Crowded says how short of CPU the machine is: zero if it has cores to spare, and about 100 ms if it is nearly full.
func (d *disk) Crowded(crowding time.Duration) { d.resting.crowding.Store(int64(crowding)) }

func (r *resting) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(name, category)
	if err != nil || category != compactions {
		return file, err
	}
	return &restingFile{File: file, resting: r, began: time.Now()}, nil
}

type restingFile struct {
	vfs.File
	resting *resting
	began   time.Time
}

func (f *restingFile) Write(p []byte) (int, error) {
	if time.Since(f.began) >= turn {
		if rests := min(f.resting.crowding.Load()/int64(crowdingPerRest), mostRests); !f.resting.overdue.Load() {
			time.Sleep(time.Duration(rests) * turn)
		}
		f.began = time.Now()
	}
	return f.File.Write(p)
}
