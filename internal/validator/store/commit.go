package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// tableCheckpointBytes is the size from which a checkpoint is written straight into tables. That spares it Pebble's log and
	// memtable, and spares reads the memtable too. Smaller ones would make so many tables that compacting them cost more.
	tableCheckpointBytes = 2 << 20
	// familyTableBytes is the size from which a table ends with its family of keys. A read then looks only in the tables of
	// its own family, and a family that only grows at its end is never compacted.
	familyTableBytes = 16 << 10
)

// Commit puts a checkpoint's writes and its record on disk, all or nothing, and syncs them. The record may come in
// parts, so that a large one need not be copied.
func (s *Store) Commit(frozen *Frozen, record ...[]byte) (err error) {
	if frozen.bytes < tableCheckpointBytes {
		err = s.writeBatch(frozen.layer, record, pebble.Sync)
		if err == nil && (frozen.Keeping == KeepAlways || frozen.Keeping == KeepIfBusy && frozen.isBusy()) {
			frozen.Changes = s.keepAside(frozen.layer)
		}
	} else {
		err = s.writeTables(frozen, record)
	}
	if err == nil {
		err = s.noteCommittedRecord()
	}
	return s.finish(frozen, err)
}

func (s *Store) finish(frozen *Frozen, err error) error {
	if err != nil {
		return s.fail(err)
	}
	s.weighFilters()
	s.cache.commit(frozen.layer)
	close(frozen.committed)
	return nil
}

func (s *Store) writeBatch(l *layer, record [][]byte, sync *pebble.WriteOptions) error {
	batch := s.db.NewBatchWithSize(l.bytes + min(SizeOf(record), recordFileBytes))
	err := errors.Join(s.writeOwn(batch, record), l.writeTo(batch, func() error { return nil }))
	if err != nil {
		return errors.Join(err, batch.Close())
	}
	return s.fuse.Do(func() error { return errors.Join(batch.Commit(sync), batch.Close()) })
}

func (s *Store) writeTables(frozen *Frozen, record [][]byte) error {
	t := &tables{disk: s.disk}
	err := errors.Join(s.writeOwn(t, record), t.endAt(0))
	t.own = len(t.paths)
	err = errors.Join(err, frozen.writeTo(t, func() error { return t.endAt(familyTableBytes) }), t.endAt(0))
	if err != nil {
		return err
	}
	if frozen.Keeping != KeepNone {
		frozen.Changes = t.keep(frozen.layer)
	}
	return t.ingest()
}

// writeOwn gives the keys that come before the state's.
func (s *Store) writeOwn(to writer, record [][]byte) error {
	err := s.addLink(to)
	if len(record) > 0 && record[0] != nil {
		err = errors.Join(err, s.addRecord(to, record))
	}
	return err
}

// writeTo gives a layer's keys in order, and calls between before each family.
func (l *layer) writeTo(to writer, between func() error) (err error) {
	var key, last []byte
	places := l.sorted()
	for i, at := range places {
		l.warmAhead(places, i)
		name, value := l.entry(at)
		if next := family(name); last == nil || string(next) != string(last) {
			last, err = next, errors.Join(err, between())
		}
		key = diskKey(key, name)
		if err != nil {
			break
		}
		if value != nil {
			err = to.Set(key, value, nil)
		} else {
			err = to.Delete(key, nil)
		}
	}
	return err
}
