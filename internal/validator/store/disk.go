package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Pebble takes the memtables out of the cache, and also each checkpoint that is too large for one until it is flushed.
	// What is left must hold the filters even then. Only reads fill it. Unless it is set, it grows with the state.
	leastCacheBytes = 256 << 20
	cachePerTable   = 32
	// Pebble's cache of blocks is this many times as large as the cache of keys.
	blocksPerKeys  = 8
	mostCacheBytes = 1 << 30
	statePerCache  = 16
	// memoryPerCache leaves room beside the cache for the Go heap, which may take three fifths of a memory limit.
	memoryPerCache  = 5
	bloomBitsPerKey = 10
	// topLevelBytes is small, since the level below level 0 is rewritten whole every few checkpoints.
	topLevelBytes = 4 << 20
)

// ErrDamaged means that the disk returned something other than what was written.
var ErrDamaged = errors.New("the stored state is damaged")

// Options say where and how a store is kept.
type Options struct {
	Dir string
	// CacheBytes is chosen from the size of the state if zero, and then fits within MemoryBytes, unless that is zero.
	CacheBytes, MemoryBytes int64
	// FS is the operating system's if nil.
	FS  vfs.FS
	Log *slog.Logger
	// Failed is called once, from any goroutine, when the store can no longer be used.
	Failed func(error)

	uncompacted bool
}

// disk is Pebble, and the first thing that went wrong with it.
type disk struct {
	db       *pebble.DB
	files    vfs.FS
	dir      string
	settings *pebble.Options
	log      *slog.Logger
	failed   func(error)
	failure  atomic.Pointer[error]
	fuse     *Fuse
	resting  resting
	// links counts the commits since the store was made.
	links   uint64
	records recordFiles
	// bottomFilters says whether the bottom level's Bloom filters are worth reading.
	bottomFilters atomic.Bool
	// fetching counts the goroutines that are reading ahead.
	fetching atomic.Int32
}

// MostCacheBytes is the largest cache that fits within a limit on the process's memory.
func MostCacheBytes(memoryBytes int64) int64 { return memoryBytes / memoryPerCache }

func newDisk(files vfs.FS, dir string, log *slog.Logger, failed func(error)) *disk {
	d := &disk{files: files, dir: dir, log: log, failed: failed}
	d.resting.FS = overlapping(files, &d.fetching)
	d.fuse = NewFuse(&d.resting, func(err error) { _ = d.fail(err) })
	return d
}

func openDisk(options Options) (*disk, error) {
	files := cmp.Or(options.FS, vfs.Default)
	d := newDisk(files, options.Dir, options.Log, options.Failed)
	d.dropChanges()
	dropStaleRecords(files, options.Dir)
	fitting := min(max(FolderBytes(files, options.Dir)/statePerCache, leastCacheBytes), mostCacheBytes)
	if options.MemoryBytes > 0 {
		fitting = min(fitting, MostCacheBytes(options.MemoryBytes))
	}
	cacheBytes := cmp.Or(options.CacheBytes, fitting)
	settings := &pebble.Options{
		FormatMajorVersion:         pebble.FormatWALSyncChunks,
		CacheSize:                  cacheBytes,
		MemTableSize:               uint64(staggered(max(min(cacheBytes/cachePerTable, 8<<20), 256<<10))),
		L0CompactionThreshold:      int(staggered(16)),
		LBaseMaxBytes:              topLevelBytes,
		L0StopWritesThreshold:      32,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Logger:                     d,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = d.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.fail(info.Details) },
		},
	}
	settings.Experimental.L0CompactionConcurrency = 20
	settings.Experimental.ReadSamplingMultiplier = -1 // Point reads gain nothing from compactions of their own.
	settings.Experimental.IngestSplit = func() bool { return true }
	// Old ids are deleted in runs that are never scanned again. Compacting each run early more than doubled all compaction.
	settings.Experimental.TombstoneDenseCompactionThreshold = -1
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	settings.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	if options.uncompacted {
		settings.DisableAutomaticCompactions, settings.L0StopWritesThreshold = true, neverFull
	}
	settings.EnsureDefaults()
	db, err := d.fuse.OpenPebble(options.Dir, settings)
	if err != nil {
		return nil, err
	}
	d.db, d.settings = db, settings
	if err := d.resume(); err != nil {
		return nil, errors.Join(err, d.close())
	}
	d.weighFilters()
	return d, nil
}

// resume finds out where the last process left off.
func (d *disk) resume() error {
	if err := errors.Join(d.followChain(), d.listRecordFiles()); err != nil {
		return err
	}
	return d.noteCommittedRecord()
}

// staggered returns from half of a size to all of it. A ledger's validators all write the same, so with the same
// settings they would all compact at once, and no quorum would be left at full speed.
func staggered(size int64) int64 { return size - rand.N(size/2) }

// OpenPebble is pebble.Open, with ErrDamaged for files that make no sense. Pebble marks only some of those. What is
// left when the operating system has no complaint, or misses a file that Pebble wrote, is damage as well.
func (f *Fuse) OpenPebble(dir string, settings *pebble.Options) (*pebble.DB, error) {
	// The default scheduler wakes ten times a second, which is half of an idle validator's CPU time. Despite its name,
	// this is the same one without that timer. A compaction that has to wait starts when a running one ends.
	settings.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	settings.FS = f
	if settings.EventListener == nil { // Pebble's own ends the goroutine that reads a rotten block, so the read never returns.
		settings.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	}
	if err := checkFooters(f.FS, dir, settings.FormatMajorVersion); err != nil {
		return nil, err
	}
	var db *pebble.DB
	err := f.Do(func() (err error) {
		db, err = pebble.Open(dir, settings)
		if _, refused := errors.AsType[syscall.Errno](err); err != nil && (!refused || errors.Is(err, fs.ErrNotExist)) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return db, nil
}

// Err returns the failure that ended the store's use, if there has been one.
func (d *disk) Err() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// DiskBytes returns the space that the store takes.
func (d *disk) DiskBytes() uint64 { return d.metrics().DiskSpaceUsage() }

// metrics are all zero once the store has failed.
func (d *disk) metrics() *pebble.Metrics {
	var metrics *pebble.Metrics
	if d.fuse.Do(func() error { metrics = d.db.Metrics(); return nil }) != nil {
		return new(pebble.Metrics)
	}
	return metrics
}

// weighFilters notes whether the bottom level's Bloom filters can stay in the cache. Each is read whole, so once they
// cannot, they cost far more than the reads that they save. It also notes whether compactions are overdue.
func (d *disk) weighFilters() {
	levels := d.metrics().Levels
	d.bottomFilters.Store(levels[len(levels)-1].TablesSize < 4*d.settings.CacheSize)
	d.resting.overdue.Store(int(levels[0].Sublevels) >= d.settings.L0CompactionThreshold/2+restlessDepth)
}

func (d *disk) close() error {
	d.Crowded(0)
	return d.fuse.Do(d.db.Close)
}

// fail records a failure, and returns the first one.
func (d *disk) fail(err error) error {
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if !errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("the disk that holds the state failed: %w", err)
	}
	if d.failure.CompareAndSwap(nil, &err) {
		d.failed(err)
	}
	return d.Err()
}

// Infof implements pebble.Logger.
func (d *disk) Infof(format string, args ...any) {
	d.log.Debug("pebble", "detail", fmt.Sprintf(format, args...))
}

// Errorf implements pebble.Logger.
func (d *disk) Errorf(format string, args ...any) {
	d.log.Error("pebble", "detail", fmt.Sprintf(format, args...))
}

// Fatalf implements pebble.Logger.
func (d *disk) Fatalf(format string, args ...any) { d.fuse.Fatalf(format, args...) }
