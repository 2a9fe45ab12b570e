package store

import "sync/atomic"

const (
	// blocksPerFilter divides the size of Pebble's cache. That gives 8 MiB by default, enough for six million keys.
	blocksPerFilter = 32
	filterProbes    = 5
)

// filter is a Bloom filter of all the contracts' keys that are on disk. Most contracts make sure that a key is new before they
// write it, and Pebble can tell that only by asking every table in whose range the key falls.
//
// It can be built only by reading every key, so it is nil for a state that is too large to be read at the start. As a state
// grows, it fills up and saves less. All of a key's bits are in one word, so a question costs one read of memory.
type filter []atomic.Uint64

func newFilter(cacheBytes int64) filter { return make(filter, cacheBytes/blocksPerFilter/8+1) }

func (f filter) bits(hash uint64) (word *atomic.Uint64, mask uint64) {
	for probe := range filterProbes {
		mask |= 1 << (hash >> (6 * probe) % 64)
	}
	return &f[hash>>32*uint64(len(f))>>32], mask
}

// add may be called beside lacks, but not beside another add.
func (f filter) add(hash uint64, key []byte) {
	if f != nil && string(key) > afterOwnKeys {
		word, mask := f.bits(hash)
		if old := word.Load(); old&mask != mask {
			word.Store(old | mask)
		}
	}
}

// lacks reports whether a key is sure not to be on disk, unless it is in a layer that has not been dropped.
func (f filter) lacks(hash uint64, key string) bool {
	if f == nil || key <= afterOwnKeys {
		return false
	}
	word, mask := f.bits(hash)
	return word.Load()&mask != mask
}
