package replica

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errDisk = errors.New("the disk failed")

// disk is one folder in memory that knows what has been synced, and can fail at any write. It has only the methods that
// the log uses.
type disk struct {
	vfs.FS
	// listed is the folder as it is, and durable the folder as it was last synced.
	listed, durable map[string]*diskFile
	// writes counts the operations that change anything. The one numbered failAt happens in part, and fails.
	writes, failAt int
	syncs          int
	ignoresSyncs   bool
}

type diskFile struct {
	// data is what reads see, and stable what has been synced. They differ only from dirtyFrom to dirtyTo.
	data, stable       []byte
	dirtyFrom, dirtyTo int
}

// handle is an open file, or the folder.
type handle struct {
	vfs.File
	disk *disk
	file *diskFile
}

func newDisk() *disk {
	return &disk{listed: map[string]*diskFile{}, durable: map[string]*diskFile{}}
}

func (d *disk) count() error {
	if d.writes++; d.writes == d.failAt {
		return errDisk
	}
	return nil
}

func (d *disk) names() []string { return slices.Sorted(maps.Keys(d.listed)) }

func (d *disk) clone() *disk {
	clone := newDisk()
	for name, file := range d.listed {
		clone.listed[name] = &diskFile{data: slices.Clone(file.data), stable: slices.Clone(file.data)}
	}
	clone.durable = maps.Clone(clone.listed)
	return clone
}

// losePower keeps what was synced. With a source of chance it also keeps some of the rest, which may have a hole in it.
func (d *disk) losePower(random *rand.Rand) {
	if random == nil || random.IntN(2) == 0 {
		d.listed = maps.Clone(d.durable)
	}
	for _, name := range d.names() {
		file := d.listed[name]
		if random != nil {
			kept := file.data[file.dirtyFrom:][:random.IntN(file.dirtyTo-file.dirtyFrom+1)]
			hole := min(random.IntN(2*len(kept)+1), len(kept))
			after := min(hole+32, len(kept))
			file.stable = overwrite(overwrite(file.stable, file.dirtyFrom, kept[:hole]), file.dirtyFrom+after, kept[after:])
		}
		*file = diskFile{data: slices.Clone(file.stable), stable: file.stable}
	}
	d.durable = maps.Clone(d.listed)
}

func (d *disk) flipBit(random *rand.Rand) {
	if names := d.names(); len(names) > 0 {
		if file := d.listed[names[random.IntN(len(names))]]; len(file.stable) > 0 {
			at, bit := random.IntN(len(file.stable)), byte(1)<<random.IntN(8)
			file.data[at], file.stable[at] = file.data[at]^bit, file.stable[at]^bit
		}
	}
}

func (d *disk) holdsDurably(data []byte) bool {
	for _, file := range d.durable {
		if bytes.Contains(file.stable, data) {
			return true
		}
	}
	return false
}

func (d *disk) MkdirAll(string, os.FileMode) error { return nil }
func (d *disk) PathDir(string) string              { return "" }
func (d *disk) PathJoin(parts ...string) string    { return path.Join(parts...) }
func (d *disk) List(string) ([]string, error)      { return d.names(), nil }
func (d *disk) OpenDir(string) (vfs.File, error)   { return handle{disk: d}, nil }

func (d *disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (_ vfs.File, err error) {
	if d.listed[name] == nil {
		d.listed[name], err = new(diskFile), d.count()
	}
	return handle{disk: d, file: d.listed[name]}, err
}

func (d *disk) Rename(from, to string) error {
	d.listed[to] = d.listed[from]
	return d.Remove(from)
}

func (d *disk) Remove(name string) error {
	delete(d.listed, name)
	return d.count()
}

func (h handle) WriteAt(data []byte, offset int64) (int, error) {
	err := h.disk.count()
	if err != nil {
		data = data[:h.disk.writes%(len(data)+1)]
	}
	f := h.file
	if f.dirtyFrom == f.dirtyTo || int(offset) < f.dirtyFrom {
		f.dirtyFrom = int(offset)
	}
	f.data, f.dirtyTo = overwrite(f.data, int(offset), data), max(f.dirtyTo, int(offset)+len(data))
	return len(data), err
}

func overwrite(file []byte, offset int, data []byte) []byte {
	file = append(file, make([]byte, max(offset+len(data)-len(file), 0))...)
	copy(file[offset:], data)
	return file
}

func (h handle) ReadAt(into []byte, offset int64) (int, error) {
	if n := copy(into, h.file.data[min(int(offset), len(h.file.data)):]); n < len(into) {
		return n, io.EOF
	}
	return len(into), nil
}

func (h handle) SyncData() error {
	err := h.disk.count()
	if h.disk.syncs++; err == nil && !h.disk.ignoresSyncs {
		f := h.file
		f.stable, f.dirtyFrom, f.dirtyTo = overwrite(f.stable, f.dirtyFrom, f.data[f.dirtyFrom:f.dirtyTo]), 0, 0
	}
	return err
}

func (h handle) Sync() error {
	err := h.disk.count()
	if err == nil {
		h.disk.durable = maps.Clone(h.disk.listed)
	}
	return err
}

func (h handle) Stat() (vfs.FileInfo, error) { return size{bytes: len(h.file.data)}, nil }

type size struct {
	vfs.FileInfo
	bytes int
}

func (s size) Size() int64 { return int64(s.bytes) }

func (h handle) Close() error { return nil }
