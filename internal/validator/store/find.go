package store

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A prefetch has one goroutine for each keysPerReader keys, since a disk serves many reads as fast as one.
	keysPerReader = 8
	mostReaders   = 32
	// slowRead is how long a read must take on average before more than one goroutine is worth its cost.
	slowRead = 40 * time.Microsecond
	// No read counts for more than longestRead, since on a crowded machine it may have waited for a core.
	longestRead = time.Millisecond
	// afterOwnKeys divides the ledger's own keys, which are mostly old ids, from those of contracts.
	afterOwnKeys = "$"
	// packing is about how much smaller keys and values are on disk than in the cache.
	packing = 4
)

// finder reads keys through one long-lived iterator, which unlike Pebble's Get can use the bottom level's Bloom filters.
type finder struct {
	iterator *pebble.Iterator
	// version is the cache's, from just before the iterator was made.
	version uint64
	key     []byte
}

// readers is what the goroutines that read ahead have in common.
type readers struct {
	// open is held for reading by each prefetch.
	open   sync.RWMutex
	closed bool
	waited atomic.Int64
	// usual is a moving average of the time that a read takes.
	usual atomic.Int64
}

// find reads a key from the disk into the cache. The value lasts until the finder is used again.
func (s *Store) find(f *finder, hash uint64, key string) (value []byte, err error) {
	defer s.readers.note(time.Now())
	if version := s.cache.version.Load(); f.iterator == nil || f.version != version {
		f.close()
		f.version = version
		if f.iterator, err = s.db.NewIter(&pebble.IterOptions{UseL6Filters: s.bottomFilters.Load()}); err != nil {
			return nil, err
		}
	}
	f.key = diskKey(f.key, key)
	if !f.iterator.SeekPrefixGE(f.key) {
		err = f.iterator.Error()
	} else if value, err = f.iterator.ValueAndErr(); value == nil {
		value = []byte{}
	}
	if err == nil {
		s.cache.offer(f.version, hash, key, value)
	}
	return value, err
}

// sizeCache gives the cache of keys up to half the memory of Pebble's own, if it can then hold all the contracts' keys. Pebble's
// is hardly used in that case.
func (d *disk) sizeCache() (ringBytes int, holdsAll bool, err error) {
	stored, err := d.db.EstimateDiskUsage(diskKey(nil, afterOwnKeys), []byte{statePrefix + 1})
	if err != nil {
		return 0, false, d.fail(err)
	}
	needed, least, most := int(stored)*packing, int(d.settings.CacheSize/blocksPerKeys), int(d.settings.CacheSize/2)
	if needed > most {
		return least, false, nil
	}
	return min(max(2*needed, least), most), true, nil
}

// warm fills the cache and its filter with the contracts' keys. Reading them in order costs a twentieth of finding each
// when it is first needed.
func (s *Store) warm() error {
	s.cache.known = newFilter(s.settings.CacheSize)
	room := len(s.cache.ring)
	snapshot := s.Snapshot()
	defer snapshot.Close()
	return snapshot.Walk([]byte(afterOwnKeys), func(key, value []byte) bool {
		hash := maphash.Bytes(seed, key)
		s.cache.known.add(hash, key)
		room -= headBytes + len(key) + len(value)
		if room > 0 && len(value) > 0 {
			s.cache.offer(0, hash, string(key), value)
		}
		return true
	})
}

func (f *finder) close() {
	if f.iterator != nil {
		_ = f.iterator.Close() // It repeats the error of a seek, which has been reported.
		f.iterator = nil
	}
}

func (r *readers) note(began time.Time) {
	const smoothing = 64
	took := int64(min(time.Since(began), longestRead))
	r.waited.Add(took)
	r.usual.Add((took - r.usual.Load()) / smoothing)
}

func (r *readers) close() {
	r.open.Lock()
	defer r.open.Unlock()
	r.closed = true
}

// Waited returns the time that all reads from the disk have taken so far, ahead of need or not.
func (s *Store) Waited() time.Duration { return time.Duration(s.readers.waited.Load()) }

// Prefetch brings keys into the cache, which changes no answer. It may be called at any time, even after Close, and it
// reorders the slice.
func (s *Store) Prefetch(keys []string) {
	s.readers.open.RLock()
	defer s.readers.open.RUnlock()
	if s.readers.closed {
		return
	}
	keys = slices.DeleteFunc(keys, func(key string) bool {
		hash := hashOf(key)
		return s.cache.known.lacks(hash, key) || s.cache.has(hash, key)
	})
	slices.Sort(keys)
	keys = slices.Compact(keys)
	share := len(keys)
	if time.Duration(s.readers.usual.Load()) > slowRead {
		share = len(keys)/mostReaders + 1
	}
	var group sync.WaitGroup
	for run := range slices.Chunk(keys, max(share, keysPerReader)) {
		s.fetching.Add(1)
		group.Go(func() {
			defer s.fetching.Add(-1)
			s.fetch(run)
		})
	}
	group.Wait()
}

func (s *Store) fetch(keys []string) {
	var f finder
	defer f.close()
	for _, key := range keys {
		if _, err := s.find(&f, hashOf(key), key); err != nil {
			_ = s.fail(err)
			return
		}
	}
}
