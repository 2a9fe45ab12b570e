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
	data   []byte
	synced int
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
		clone.listed[name] = &diskFile{slices.Clone(file.data), len(file.data)}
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
		kept := file.data[file.synced:file.synced]
		if unsynced := file.data[file.synced:]; random != nil {
			kept = unsynced[:random.IntN(len(unsynced)+1)]
			if from := random.IntN(4*len(kept) + 1); from < len(kept) {
				clear(kept[from:min(from+32, len(kept))])
			}
		}
		file.data = file.data[:file.synced+len(kept)]
		file.synced = len(file.data)
	}
	d.durable = maps.Clone(d.listed)
}

func (d *disk) flipBit(random *rand.Rand) {
	if names := d.names(); len(names) > 0 {
		if data := d.listed[names[random.IntN(len(names))]].data; len(data) > 0 {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		}
	}
}

func (d *disk) holdsDurably(data []byte) bool {
	for _, file := range d.durable {
		if bytes.Contains(file.data[:file.synced], data) {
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

func (d *disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	d.listed[name] = new(diskFile)
	return handle{disk: d, file: d.listed[name]}, d.count()
}

func (d *disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return handle{disk: d, file: d.listed[name]}, nil
}

func (d *disk) Remove(name string) error {
	delete(d.listed, name)
	return d.count()
}

func (h handle) Write(data []byte) (int, error) {
	err := h.disk.count()
	if err != nil {
		data = data[:h.disk.writes%(len(data)+1)]
	}
	h.file.data = append(h.file.data, data...)
	return len(data), err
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
		h.file.synced = len(h.file.data)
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
