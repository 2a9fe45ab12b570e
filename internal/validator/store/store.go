// Package store keeps a ledger's committed state.
//
// Writes gather in a layer in memory. At a checkpoint the layer is frozen, and later goes to Pebble, all or nothing,
// together with a record of the caller's. So the disk always holds the state of exactly one checkpoint, and
// executing a block never waits for a write. Whatever came after that checkpoint is replayed from the ordering log.
//
// A read tries the layers, then a cache of what is on disk, then a filter of the keys that are there, and then Pebble.
package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"harbourline.example/calltree/internal/validator/crew"
	"harbourline.example/calltree/internal/warm"
)

const (
	statePrefix = 's'

	// spillBytes is how much of a bulk load is held in memory.
	spillBytes = 8 << 20
)

// seed is secret, so that nobody can choose keys that collide.
var seed = maphash.MakeSeed()

func hashOf(key string) uint64 { return maphash.String(seed, key) }

// Store is a ledger's committed state. Only Commit, Prefetch, Waited, Snapshot, DiskBytes and Err may be called beside the
// goroutine that executes blocks. A failed read panics with the error that Err returns from then on.
type Store struct {
	*disk
	active *layer
	// frozen holds the layers that may not be on disk yet, oldest first.
	frozen []*Frozen
	// cache is right for every key that is in no layer, since a layer is dropped only once it has been committed there too.
	cache   *cache
	finders [crew.Most]finder
	readers readers
	gaps    gaps
	skipped int
}

// Frozen is the writes between two checkpoints, on their way to disk.
type Frozen struct {
	*layer
	// Keeping may be set before the commit, which then sets Changes if it has kept them.
	Keeping   Keeping
	Changes   *Changes
	committed chan struct{}
}

// Open opens or creates a store. If the error is ErrDamaged, the folder is of no further use.
func Open(options Options) (*Store, error) {
	disk, err := openDisk(options)
	if err != nil {
		return nil, fmt.Errorf("opening the state in %s: %w", options.Dir, err)
	}
	ringBytes, holdsAll, err := disk.sizeCache()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reading the state in %s: %w", options.Dir, err), disk.close())
	}
	cache, err := newCache(ringBytes)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("making the cache: %w", err), disk.close())
	}
	s := &Store{disk: disk, active: newLayer(0), cache: cache}
	if !holdsAll {
		return s, nil
	}
	if err := s.warm(); err != nil {
		return nil, errors.Join(fmt.Errorf("reading the state in %s: %w", options.Dir, err), s.Close())
	}
	return s, nil
}

// Close drops whatever has not been committed. Snapshots must have been closed.
func (s *Store) Close() error {
	s.readers.close()
	s.closeFinders()
	s.dropChanges()
	return errors.Join(s.cache.close(), s.close())
}

// Record returns the record of the last checkpoint, or nil if there has been none.
func (s *Store) Record() ([]byte, error) {
	return s.record(s.db)
}

// Get returns a copy of the value of a key, or nil if there is none.
func (s *Store) Get(key string) []byte {
	s.dropCommitted()
	return s.get(&s.finders[0], key)
}

// GetOn is Get for one of several numbered threads. Nothing else may be called meanwhile that only the executing goroutine may
// call.
func (s *Store) GetOn(thread int, key string) []byte {
	s.WarmRead(key)
	return s.get(&s.finders[thread], key)
}

func (s *Store) get(f *finder, key string) []byte {
	hash := hashOf(key)
	if value, ok := s.active.get(hash, key); ok {
		return value
	}
	for _, frozen := range slices.Backward(s.frozen) {
		if value, ok := frozen.get(hash, key); ok {
			return value
		}
	}
	if value, ok := s.cache.get(hash, key); ok {
		return value
	}
	if s.cache.known.lacks(hash, key) {
		return nil
	}
	value, err := s.find(f, hash, key)
	s.must(err)
	return bytes.Clone(value)
}

// WarmRead begins to fetch into the processor's cache the places where Get would look for a key, so that Get waits for them
// all at once and not in turn.
func (s *Store) WarmRead(key string) {
	hash := hashOf(key)
	warm.Record(s.active.home(hash))
	for _, frozen := range s.frozen {
		warm.Record(frozen.home(hash))
	}
	warm.Bytes(s.cache.bucket(hash))
	if s.cache.known != nil {
		word, _ := s.cache.known.bits(hash)
		warm.Record(word)
	}
}

// WarmWrite is WarmRead for Set.
func (s *Store) WarmWrite(key string) { warm.Record(s.active.home(hashOf(key))) }

// Set copies the value.
func (s *Store) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	s.active.set(key, value)
	s.gaps.fill(key)
}

// Delete removes a key.
func (s *Store) Delete(key string) {
	s.active.set(key, nil)
}

// Scan yields, in order, the keys that begin with prefix and sort after the key after. Yield may write to the store.
func (s *Store) Scan(prefix, after string, yield func(key string, value []byte) bool) {
	s.dropCommitted()
	skipped, err := scan(s.db, s.layers(s.active), &s.gaps, prefix, after, yield)
	s.skipped += skipped
	s.must(err)
}

// Skipped returns how many deleted keys all scans so far have walked over.
func (s *Store) Skipped() int { return s.skipped }

// Freeze ends a checkpoint's writes. Every Frozen must be committed, in order.
func (s *Store) Freeze() *Frozen {
	s.dropCommitted()
	frozen := &Frozen{layer: s.active, committed: make(chan struct{})}
	s.frozen = append(s.frozen, frozen)
	s.active = newLayer(len(frozen.firsts))
	return frozen
}

// Spill writes the layer out if it has grown large. It is for filling a new store: until the first Commit there is
// no record, which tells whoever opens the store next that it is incomplete. It uses a batch, since only those wait for
// compactions to keep up.
func (s *Store) Spill() error {
	if s.active.bytes < spillBytes {
		return nil
	}
	frozen := s.Freeze()
	return s.finish(frozen, s.writeBatch(frozen.layer, nil, pebble.NoSync))
}

// Settle ends a large load. It moves everything to Pebble's bottom level, or else that work would be done under load.
func (s *Store) Settle(ctx context.Context) error {
	if len(s.frozen) == 0 {
		return nil // Nothing has been spilled.
	}
	return s.fuse.Do(func() error { return s.db.Compact(ctx, []byte{statePrefix}, []byte{statePrefix + 1}, true) })
}

func (s *Store) dropCommitted() {
	for len(s.frozen) > 0 {
		select {
		case <-s.frozen[0].committed:
			s.frozen = slices.Delete(s.frozen, 0, 1)
			s.closeFinders()
		default:
			return
		}
	}
}

func (s *Store) closeFinders() {
	for i := range s.finders {
		s.finders[i].close()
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
