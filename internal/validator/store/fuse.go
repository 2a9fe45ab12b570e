package store

import (
	"fmt"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Fuse is a file system for Pebble, which does not cope with a write that fails. Depending on the file, it tries again for
// ever, panics with a lock released, or ends a goroutine that others wait for.
//
// So Pebble is never told. The first failure blows the fuse, and the goroutine that met it stops there for good, which leaves
// the files as a crash would. Every call that could wait for that goroutine goes through Do, and returns the failure.
type Fuse struct {
	vfs.FS
	failed func(error)
	once   sync.Once
	blown  chan struct{}
	err    error
}

// NewFuse returns a Fuse that calls failed when it blows.
func NewFuse(files vfs.FS, failed func(error)) *Fuse {
	return &Fuse{FS: files, failed: failed, blown: make(chan struct{})}
}

// Do returns when a call does, or when the fuse has blown. The call may then still be under way.
func (f *Fuse) Do(call func() error) error {
	select {
	case <-f.blown:
		return f.err
	default:
	}
	returned := make(chan error, 1)
	go func() { returned <- call() }()
	select {
	case err := <-returned:
		return err
	case <-f.blown:
		return f.err
	}
}

// check returns only if there is no error.
func (f *Fuse) check(err error) {
	if err != nil {
		f.blow(err)
		select {}
	}
}

func (f *Fuse) blow(err error) {
	f.once.Do(func() {
		f.err = err
		f.failed(err)
		close(f.blown)
	})
}

// Fatalf is for a pebble.Logger, whose method of that name must not return.
func (f *Fuse) Fatalf(format string, args ...any) {
	f.blow(fmt.Errorf(format, args...))
	runtime.Goexit()
}

func (f *Fuse) wrap(file vfs.File, err error) (vfs.File, error) {
	f.check(err)
	return fusedFile{file, f}, nil
}

// Create implements vfs.FS.
func (f *Fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrap(f.FS.Create(name, category))
}

// ReuseForWrite implements vfs.FS.
func (f *Fuse) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrap(f.FS.ReuseForWrite(oldName, newName, category))
}

// OpenDir implements vfs.FS.
func (f *Fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fusedFile{dir, f}, nil
}

// Rename implements vfs.FS.
func (f *Fuse) Rename(oldName, newName string) error {
	f.check(f.FS.Rename(oldName, newName))
	return nil
}

type fusedFile struct {
	vfs.File
	fuse *Fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.fuse.check(err)
	return n, nil
}

func (f fusedFile) Sync() error {
	f.fuse.check(f.File.Sync())
	return nil
}

func (f fusedFile) SyncData() error {
	f.fuse.check(f.File.SyncData())
	return nil
}

func (f fusedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	f.fuse.check(err)
	return full, nil
}
