package store

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBytes is the most that one table is given, before it is compressed.
const tableBytes = 32 << 20

// writer is a batch, or tables.
type writer interface {
	Set(key, value []byte, _ *pebble.WriteOptions) error
	Delete(key []byte, _ *pebble.WriteOptions) error
}

// tables takes keys in order, and writes them as Pebble's own files. Those that a crash leaves behind are overwritten later.
type tables struct {
	disk  *disk
	open  *sstable.Writer
	bytes int
	paths []string
	// own counts the first tables, which hold the store's own keys and none of the state's.
	own int
}

func (t *tables) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if err := t.makeRoom(len(key) + len(value)); err != nil {
		return err
	}
	return t.open.Set(key, value)
}

func (t *tables) Delete(key []byte, _ *pebble.WriteOptions) error {
	if err := t.makeRoom(len(key)); err != nil {
		return err
	}
	return t.open.Delete(key)
}

func (t *tables) makeRoom(size int) error {
	err := t.endAt(tableBytes)
	t.bytes += size
	if err != nil || t.open != nil {
		return err
	}
	settings, files := t.disk.settings, t.disk.files
	path := files.PathJoin(t.disk.dir, fmt.Sprintf("loading-%d.tmp", len(t.paths)))
	// Pebble takes a table by linking it, so a file that is left under this name may be in use under another.
	if err := files.RemoveAll(path); err != nil {
		return err
	}
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A table that is written for the bottom level hides its deletions, wherever it is then put.
	options := settings.MakeWriterOptions(0, t.disk.db.TableFormat())
	t.open, t.paths = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), append(t.paths, path)
	return nil
}

// endAt closes and syncs the open table, if it has been given so many bytes.
func (t *tables) endAt(size int) error {
	table := t.open
	if table == nil || t.bytes < size {
		return nil
	}
	t.open, t.bytes = nil, 0
	return table.Close()
}

// ingest makes every key so far part of the store, all or nothing.
func (t *tables) ingest() error {
	if err := t.endAt(0); err != nil || len(t.paths) == 0 {
		return err
	}
	paths := t.paths
	t.paths = nil
	return t.disk.fuse.Do(func() error { return t.disk.db.Ingest(context.Background(), paths) })
}
