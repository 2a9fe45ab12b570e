package store

import "github.com/cockroachdb/pebble/v2"

// Snapshot is the state as it was at one moment. It is safe for concurrent use.
type Snapshot struct {
	disk   *disk
	stored *pebble.Snapshot
	layers []*layer
	// recordFile is the number of the file that has its record, if one has.
	recordFile uint64
	release    func()
}

// Snapshot returns the last committed checkpoint.
func (s *Store) Snapshot() *Snapshot {
	stored, recordFile, release := s.hold()
	return &Snapshot{disk: s.disk, stored: stored, recordFile: recordFile, release: release}
}

// Present returns the state with every write so far, committed or not.
func (s *Store) Present() *Snapshot {
	snapshot := s.Snapshot()
	snapshot.layers = s.layers(s.active.clone())
	return snapshot
}

// Record returns the record of the last checkpoint that the snapshot includes.
func (s *Snapshot) Record() ([]byte, error) {
	return s.disk.record(s.stored)
}

// RecordFileBytes returns the space that the snapshot's record takes outside the state.
func (s *Snapshot) RecordFileBytes() int64 {
	size, _ := s.disk.recordFileSize(s.recordFile) // A small record has no file.
	return size
}

// ReadRecordEnd fills a buffer from the record, beginning so many bytes before its end. It does not check what it reads.
func (s *Snapshot) ReadRecordEnd(buffer []byte, beforeEnd int) error {
	if s.recordFile != noRecordFile {
		return s.disk.readRecordFile(s.recordFile, buffer, s.RecordFileBytes()-int64(beforeEnd))
	}
	record, err := s.Record()
	copy(buffer, record[max(len(record)-beforeEnd, 0):])
	return err
}

// Scan is Store.Scan, except that it returns a failure.
func (s *Snapshot) Scan(prefix, after string, yield func(key string, value []byte) bool) error {
	if _, err := scan(s.stored, s.layers, nil, prefix, after, yield); err != nil {
		return s.disk.fail(err)
	}
	return nil
}

// Walk yields the keys of a checkpoint that sort after one, in order. It is several times faster than Scan, since what
// it yields lasts only until yield returns.
func (s *Snapshot) Walk(after []byte, yield func(key, value []byte) bool) error {
	stored, err := s.stored.NewIter(nil)
	if err != nil {
		return s.disk.fail(err)
	}
	for stored.SeekGE(append(diskKey(nil, after), 0)); stored.Valid(); stored.Next() {
		if value, err := stored.ValueAndErr(); err != nil || !yield(stored.Key()[1:], value) {
			break
		}
	}
	if err := stored.Close(); err != nil {
		return s.disk.fail(err)
	}
	return nil
}

// Close lets Pebble drop the old values.
func (s *Snapshot) Close() {
	_ = s.stored.Close() // It never fails.
	s.release()
}
