package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/protocol/limits"
)

// A busy ledger's checkpoint is written as tables of Pebble's. Under a second name they outlive their compaction, at no cost but
// the space. Another validator that has the checkpoint before can then take them as they are, with no key decoded at either end.

// ChangesDir holds those names. It is emptied whenever the store is opened or closed.
const ChangesDir = "changes"

// Changes are the tables that lead from one checkpoint's state to the next one's.
type Changes struct {
	// Sizes has the size of each table.
	Sizes []int64
	// Busy says that the checkpoint wrote as much as a busy ledger's does.
	Busy  bool
	files vfs.FS
	paths []string
}

// Keeping says when a commit keeps its changes.
type Keeping int

// A small checkpoint needs no tables, so keeping its changes takes a write.
const (
	KeepNone Keeping = iota
	KeepIfBusy
	KeepAlways
)

func (l *layer) isBusy() bool { return l.bytes >= limits.BusyBytes }

// keep gives tables that have been ended their second names. It returns nil if that fails, since nothing depends on them.
func (t *tables) keep(of *layer) *Changes {
	files := t.disk.files
	kept, dir := &Changes{files: files, Busy: of.isBusy()}, files.PathJoin(t.disk.dir, ChangesDir)
	for n, path := range t.paths[t.own:] {
		name := files.PathJoin(dir, fmt.Sprintf("%d-%d", t.disk.links, n))
		info, err := files.Stat(path)
		if errors.Join(err, files.MkdirAll(dir, 0o700), files.Link(path, name)) != nil {
			kept.Drop()
			return nil
		}
		kept.paths, kept.Sizes = append(kept.paths, name), append(kept.Sizes, info.Size())
	}
	return kept
}

// keepAside writes the tables of a checkpoint that has been committed as a batch.
func (s *Store) keepAside(l *layer) (kept *Changes) {
	t := &tables{disk: s.disk}
	if errors.Join(l.writeTo(t, func() error { return t.endAt(familyTableBytes) }), t.endAt(0)) == nil {
		kept = t.keep(l)
	}
	(&Changes{files: s.files, paths: t.paths}).Drop()
	return kept
}

// Bytes returns the size of all the tables.
func (c *Changes) Bytes() (total int64) {
	for _, size := range c.Sizes {
		total += size
	}
	return total
}

// ReadAt fills a buffer from one table.
func (c *Changes) ReadAt(buffer []byte, table int, offset int64) error {
	file, err := c.files.Open(c.paths[table])
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(buffer))), buffer)
	return errors.Join(err, file.Close())
}

// Drop deletes the tables. Any that stay go when the store is closed.
func (c *Changes) Drop() {
	for _, path := range c.paths {
		_ = c.files.Remove(path)
	}
}

func (d *disk) dropChanges() { _ = d.files.RemoveAll(d.files.PathJoin(d.dir, ChangesDir)) }

// Patch takes a copy of a store through other validators' Changes. Unless it is committed, the copy is of no use.
type Patch struct {
	*disk
	// checkpoints has the paths of each one's tables, of which the last is open.
	checkpoints [][]string
	open        vfs.File
	syncing     errgroup.Group
}

// OpenPatch compacts nothing, since closing would wait for that.
func OpenPatch(options Options) (*Patch, error) {
	options.uncompacted = true
	d, err := openDisk(options)
	if err != nil {
		return nil, fmt.Errorf("opening the state in %s: %w", options.Dir, err)
	}
	return &Patch{disk: d}, nil
}

// Record returns the record of the checkpoint that was copied.
func (p *Patch) Record() ([]byte, error) { return p.record(p.db) }

// neverFull is a depth of level 0 that no Patch reaches.
const neverFull = math.MaxInt32

// Write adds the next bytes of a checkpoint's table. Both are counted from 0, and come in order.
func (p *Patch) Write(checkpoint, table int, data []byte) (err error) {
	for len(p.checkpoints) <= checkpoint {
		p.checkpoints = append(p.checkpoints, nil)
	}
	if paths := p.checkpoints[checkpoint]; len(paths) == table {
		p.endTable()
		path := p.files.PathJoin(p.dir, fmt.Sprintf("patch-%d-%d.tmp", checkpoint, table))
		p.checkpoints[checkpoint] = append(paths, path)
		if p.open, err = p.files.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	_, err = p.open.Write(data)
	return err
}

func (p *Patch) endTable() {
	if file := p.open; file != nil {
		p.syncing.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
	}
	p.open = nil
}

// Commit takes the tables in, and then the record of the last checkpoint.
func (p *Patch) Commit(record ...[]byte) error {
	p.endTable()
	err := p.syncing.Wait()
	for _, paths := range p.checkpoints {
		if err == nil && len(paths) > 0 {
			err = p.fuse.Do(func() error { return p.db.Ingest(context.Background(), paths) })
		}
	}
	if err != nil {
		return err
	}
	t := &tables{disk: p.disk}
	return errors.Join(p.addLink(t), p.addRecord(t, record), t.ingest())
}

// Close ends the use of the copy.
func (p *Patch) Close() error {
	p.endTable()
	return errors.Join(p.syncing.Wait(), p.close())
}
