package store

import (
	"errors"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// overlapping lets the goroutines that read ahead have all their reads at the disk at once. A plain read would put its
// thread to sleep, so no more would be under way than there are cores, and each would then wait for a core again.
func overlapping(files vfs.FS, fetching *atomic.Int32) vfs.FS { return overlappingFS{files, fetching} }

type overlappingFS struct {
	vfs.FS
	fetching *atomic.Int32
}

func (o overlappingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := o.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return overlappingFile{file, int(file.Fd()), o.fetching}, nil
}

type overlappingFile struct {
	vfs.File
	descriptor int
	fetching   *atomic.Int32
}

// ReadAt asks the disk for what is not in memory, and lets other goroutines do the same before it waits.
func (f overlappingFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fetching.Load() < 2 {
		return f.File.ReadAt(p, offset)
	}
	n, err := unix.Preadv2(f.descriptor, [][]byte{p}, offset, unix.RWF_NOWAIT)
	if n == len(p) {
		return n, nil
	}
	if err == nil || errors.Is(err, unix.EAGAIN) {
		_ = f.Prefetch(offset, int64(len(p))) // It is only advice, and the read reports any failure.
		runtime.Gosched()
	}
	return f.File.ReadAt(p, offset)
}
