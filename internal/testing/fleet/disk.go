package fleet

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is what outlasts a process. The block log is really on it. The state and the archive are only heights in the
// ledger's history.
type disk struct {
	// instant has reads of the log take no time.
	instant bool
	files   *vfs.MemFS
	// previous is the checkpoint before the last, if the archive has a retention.
	checkpoint, previous uint64
	// The archive has the certificates after one height and through another. It is synced with each checkpoint, and was
	// last synced without one at archiveSynced.
	archivedAfter, archivedThrough, archiveSynced uint64
	// slowArchive is added to each of those syncs.
	slowArchive time.Duration
}

func newDisk() *disk { return &disk{files: vfs.NewCrashableMem()} }

// synced returns what a power cut would leave.
func (d *disk) synced() *disk {
	left := *d
	left.files = d.files.CrashClone(vfs.CrashCloneCfg{})
	return &left
}

// timedFS tells a replica of each sync and each read, which then take their time.
type timedFS struct {
	vfs.FS
	replica *replica
}

type timedFile struct {
	vfs.File
	replica *replica
}

func (t timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.OpenReadWrite(name, category, options...)
	return timedFile{file, t.replica}, err
}

func (t timedFile) SyncData() error {
	t.replica.sync()
	return t.File.SyncData()
}

func (t timedFile) ReadAt(into []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(into, offset)
	if !t.replica.disk.instant {
		t.replica.read(count)
	}
	return count, err
}
