// Package store keeps a ledger's committed state.
//
// Writes gather in an overlay in memory. At a checkpoint the overlay is frozen, and later goes to Pebble in one synced
// batch together with a record of the caller's. So the disk always holds the state of exactly one checkpoint, and
// executing a block never waits for a write. Whatever came after that checkpoint is replayed from the ordering log.
package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/cockroachdb/pebble/v2"
)

const (
	statePrefix = 's'
	recordKey   = "record"

	// recentBytes bounds the cache of values lately read or committed, and recentValueBytes each value in it. Larger
	// ones, such as remembered outcomes, are seldom read again.
	recentBytes      = 32 << 20
	recentValueBytes = 128
	// spillBytes is how much of a bulk load is held in memory.
	spillBytes = 8 << 20
	// entryOverhead is roughly what a map spends on one entry.
	entryOverhead = 64
)

// Store is a ledger's committed state. Only Commit, Snapshot, DiskBytes and Err may be called beside the goroutine
// that executes blocks. A failed read panics with the error that Err returns from then on.
type Store struct {
	*disk
	active *layer
	// frozen holds the layers that finder does not see yet, oldest first.
	frozen []*Frozen
	finder *pebble.Iterator
	// recent is right for every key that is in no layer, since a layer is dropped only once it has been committed here too.
	recent  *fastcache.Cache
	scratch []byte
}

// Frozen is the writes between two checkpoints, on their way to disk.
type Frozen struct {
	*layer
	committed chan struct{}
}

// Open opens or creates a store. If the error is ErrDamaged, the folder is of no further use.
func Open(options Options) (*Store, error) {
	disk, err := openDisk(options)
	if err != nil {
		return nil, fmt.Errorf("opening the state in %s: %w", options.Dir, err)
	}
	return &Store{disk: disk, active: newLayer(), recent: fastcache.New(recentBytes)}, nil
}

// Close drops whatever has not been committed. Snapshots must have been closed.
func (s *Store) Close() error {
	s.closeFinder()
	s.recent.Reset()
	return s.close()
}

// Record returns the record of the last checkpoint, or nil if there has been none.
func (s *Store) Record() ([]byte, error) {
	return s.record(s.db)
}

// Get returns the value of a key, or nil if there is none.
func (s *Store) Get(key string) []byte {
	if value, ok := s.active.values[key]; ok {
		return value
	}
	s.dropCommitted()
	for _, frozen := range slices.Backward(s.frozen) {
		if value, ok := frozen.values[key]; ok {
			return value
		}
	}
	s.scratch = diskKey(s.scratch, key)
	if value, ok := s.recent.HasGet([]byte{}, s.scratch); ok {
		return value
	}
	value := s.find(s.scratch)
	if value != nil {
		s.remember(s.scratch, value)
	}
	return value
}

func (s *Store) remember(key, value []byte) {
	if value != nil && len(value) <= recentValueBytes {
		s.recent.Set(key, value)
	} else {
		s.recent.Del(key)
	}
}

// Set keeps the value, which must not change afterwards.
func (s *Store) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	s.active.set(key, value)
}

// Delete removes a key.
func (s *Store) Delete(key string) {
	s.active.set(key, nil)
}

// Scan yields, in order, the keys that begin with prefix and sort after the key after. Yield may write to the store.
func (s *Store) Scan(prefix, after string, yield func(key string, value []byte) bool) {
	s.dropCommitted()
	s.must(scan(s.db, s.layers(s.active), prefix, after, yield))
}

// Freeze ends a checkpoint's writes. Every Frozen must be committed, in order.
func (s *Store) Freeze() *Frozen {
	s.dropCommitted()
	frozen := &Frozen{layer: s.active, committed: make(chan struct{})}
	s.frozen = append(s.frozen, frozen)
	s.active = newLayer()
	return frozen
}

// Commit puts a checkpoint's writes and its record on disk, all or nothing, and syncs them.
func (s *Store) Commit(frozen *Frozen, record []byte) error {
	return s.commit(frozen, record, pebble.Sync)
}

// Spill writes the overlay out if it has grown large. It is for filling a new store: until the first Commit there is
// no record, which tells whoever opens the store next that it is incomplete.
func (s *Store) Spill() error {
	if s.active.bytes < spillBytes {
		return nil
	}
	return s.commit(s.Freeze(), nil, pebble.NoSync)
}

// Settle ends a large load. It moves everything to Pebble's bottom level, or else that work would be done under load.
func (s *Store) Settle(ctx context.Context) error {
	if len(s.frozen) == 0 {
		return nil // Nothing has been spilled.
	}
	return s.db.Compact(ctx, []byte{statePrefix}, []byte{statePrefix + 1}, true)
}

func (s *Store) commit(frozen *Frozen, record []byte, sync *pebble.WriteOptions) error {
	batch := s.db.NewBatchWithSize(frozen.bytes + len(record))
	var key []byte
	err := s.addLink(batch)
	for _, name := range frozen.sortedKeys() {
		key = diskKey(key, name)
		value := frozen.values[name]
		if s.remember(key, value); value != nil {
			err = errors.Join(err, batch.Set(key, value, nil))
		} else {
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	if record != nil {
		err = errors.Join(err, batch.Set([]byte(recordKey), record, nil))
	}
	if err == nil {
		err = batch.Commit(sync)
	}
	if err = errors.Join(err, batch.Close()); err != nil {
		return s.fail(err)
	}
	close(frozen.committed)
	return nil
}

// find reads a key through one long-lived iterator, which unlike Pebble's Get can use the bottom level's Bloom filters.
func (s *Store) find(key []byte) []byte {
	if s.finder == nil {
		finder, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: s.filtersFit()})
		s.must(err)
		s.finder = finder
	}
	if !s.finder.SeekPrefixGE(key) {
		s.must(s.finder.Error())
		return nil
	}
	value, err := s.finder.ValueAndErr()
	s.must(err)
	return cloneValue(value)
}

func (s *Store) dropCommitted() {
	for len(s.frozen) > 0 {
		select {
		case <-s.frozen[0].committed:
			s.frozen = slices.Delete(s.frozen, 0, 1)
			s.closeFinder()
		default:
			return
		}
	}
}

func (s *Store) closeFinder() {
	if s.finder != nil {
		_ = s.finder.Close() // It repeats the error of a seek, which has been reported.
		s.finder = nil
	}
}

// layers returns top and the frozen layers, newest first.
func (s *Store) layers(top *layer) []*layer {
	layers := []*layer{top}
	for _, frozen := range slices.Backward(s.frozen) {
		layers = append(layers, frozen.layer)
	}
	return layers
}

func (s *Store) must(err error) {
	if err != nil {
		panic(s.fail(err))
	}
}

func diskKey[Key string | []byte](buffer []byte, key Key) []byte {
	return append(append(buffer[:0], statePrefix), key...)
}

// cloneValue never returns nil, which would mean that there is no value.
func cloneValue(value []byte) []byte {
	if len(value) == 0 {
		return []byte{}
	}
	return bytes.Clone(value)
}
