package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	loadFile       = "loading.tmp"
	loadTableBytes = 16 << 20
)

// Loader fills a new store with keys that come in order. It writes Pebble's tables directly, which is several times
// faster than Set and Spill.
type Loader struct {
	disk  *disk
	path  string
	table *sstable.Writer
	key   []byte
}

// Load returns a Loader, which must be flushed before the store is used or closed.
func (s *Store) Load() *Loader {
	return &Loader{disk: s.disk, path: s.settings.FS.PathJoin(s.dir, loadFile)}
}

// Add takes a key above all earlier ones. It keeps neither slice.
func (l *Loader) Add(key, value []byte) error {
	if err := l.beginTable(); err != nil {
		return err
	}
	l.key = diskKey(l.key, key)
	if err := l.table.Set(l.key, value); err != nil || l.table.Raw().EstimatedSize() < loadTableBytes {
		return err
	}
	return l.ingestTable()
}

// Flush puts every key so far into the store, and then a link of the chain, in a table of its own. A manifest that has
// lost any of the tables has lost that later one too. A link in a batch would not do, since Pebble's log would replay it.
func (l *Loader) Flush() error {
	if err := l.ingestTable(); err != nil {
		return err
	}
	if err := l.beginTable(); err != nil {
		return err
	}
	return errors.Join(l.disk.addLink(linkTable{l.table}), l.ingestTable())
}

func (l *Loader) beginTable() error {
	if l.table != nil {
		return nil
	}
	file, err := l.disk.settings.FS.Create(l.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := l.disk.settings.MakeWriterOptions(len(l.disk.settings.Levels)-1, l.disk.db.TableFormat())
	l.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

func (l *Loader) ingestTable() error {
	table := l.table
	if table == nil {
		return nil
	}
	l.table = nil
	if err := table.Close(); err != nil {
		return err
	}
	return l.disk.db.Ingest(context.Background(), []string{l.path})
}

type linkTable struct{ table *sstable.Writer }

func (t linkTable) Set(key, value []byte, _ *pebble.WriteOptions) error {
	return t.table.Set(key, value)
}

func (t linkTable) Delete(key []byte, _ *pebble.WriteOptions) error { return t.table.Delete(key) }
