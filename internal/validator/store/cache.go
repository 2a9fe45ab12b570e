package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// A bucket is eight slots, and one line of the processor's cache. A slot is a tag from a key's hash, and a position.
	slotBytes    = 8
	bucketBytes  = 8 * slotBytes
	positionBits = 48
	ringPerIndex = 4
	leastRing    = 16 << 10
	// commitSlots is how much of a layer is committed under one lock.
	commitSlots = 64
	// cachedBytes is the largest key and value that the cache takes.
	cachedBytes = 4 << 10
)

// cache holds the values on disk of the keys that were lately read, and knows of keys that have none.
//
// Entries go round a ring, each at a position that counts all the bytes before it. So a slot shows by itself whether its entry
// has been overwritten, and nothing is ever evicted. A hit touches two lines of memory, none of which is the collector's.
type cache struct {
	// version counts commits. A read that began before the last one may be out of date, and is not taken.
	version atomic.Uint64

	// known has every key that is on disk, whether or not the cache has it.
	known filter

	mu                  sync.RWMutex
	memory, index, ring []byte
	// end is the position of the next entry. It begins one lap in, so that an empty slot counts as overwritten.
	end uint64
	// touched keeps the compiler from dropping reads that only fetch memory.
	touched byte
}

func newCache(ringBytes int) (*cache, error) {
	ringBytes = max(ringBytes, leastRing)
	indexBytes := ringBytes / ringPerIndex / bucketBytes * bucketBytes
	memory, err := unix.Mmap(-1, 0, indexBytes+ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	return &cache{memory: memory, index: memory[:indexBytes], ring: memory[indexBytes:], end: uint64(ringBytes)}, nil
}

func (c *cache) close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	memory := c.memory
	c.memory, c.index, c.ring = nil, nil, nil
	return unix.Munmap(memory)
}

func (c *cache) bucket(hash uint64) []byte {
	return c.index[uint64(uint32(hash))*uint64(len(c.index)/bucketBytes)>>32*bucketBytes:][:bucketBytes]
}

// lookUp returns the slot of a key and its value, or else the oldest slot of its bucket.
func lookUp[Key string | []byte](c *cache, hash uint64, key Key) (slot, value []byte, found bool) {
	bucket := c.bucket(hash)
	var greatestAge uint64
	for ; len(bucket) > 0; bucket = bucket[slotBytes:] {
		word := binary.LittleEndian.Uint64(bucket)
		position := word % (1 << positionBits)
		age := c.end - position
		if word>>positionBits == hash>>positionBits && age < uint64(len(c.ring)) {
			if stored, value := cutEntry(c.ring[position%uint64(len(c.ring)):]); string(stored) == string(key) {
				return bucket, value, true
			}
		}
		if age > greatestAge {
			slot, greatestAge = bucket, age
		}
	}
	return slot, nil, false
}

func put[Key string | []byte](c *cache, slot []byte, hash uint64, key Key, value []byte) {
	size, lap := uint64(headBytes+len(key)+len(value)), uint64(len(c.ring))
	if left := lap - c.end%lap; left < size {
		c.end += left
	}
	appendEntry(c.ring[c.end%lap:][:0], key, value)
	binary.LittleEndian.PutUint64(slot, hash>>positionBits<<positionBits|c.end)
	c.end += size
}

func (c *cache) get(hash uint64, key string) (value []byte, found bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, value, found = lookUp(c, hash, key)
	return bytes.Clone(value), found
}

func (c *cache) has(hash uint64, key string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, _, found := lookUp(c, hash, key)
	return found
}

// offer takes what was read from the disk as of a version.
func (c *cache) offer(version, hash uint64, key string, value []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if version != c.version.Load() || len(key)+len(value) > cachedBytes {
		return
	}
	if slot, _, found := lookUp(c, hash, key); !found {
		put(c, slot, hash, key, value)
	}
}

// commit takes a layer that has reached the disk. It adds no key, since most that are written without being read, such as
// ids, never will be.
func (c *cache) commit(l *layer) {
	c.version.Add(1)
	for slots := range slices.Chunk(l.slots, commitSlots) {
		c.update(l, slots)
	}
}

// update goes over a few keys several times, so that the processor can wait for the memory of all of them at once.
func (c *cache) update(l *layer, slots []uint64) {
	var writes [commitSlots]struct {
		key, value []byte
		hash       uint64
	}
	var count int
	for _, slot := range slots {
		if slot != 0 {
			writes[count].key, writes[count].value = l.entry(place(slot))
			count++
		}
	}
	for i, w := range writes[:count] {
		writes[i].hash = maphash.Bytes(seed, w.key)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range writes[:count] {
		c.touched += c.bucket(w.hash)[0]
	}
	for _, w := range writes[:count] {
		slot, old, found := lookUp(c, w.hash, w.key)
		if old == nil {
			c.known.add(w.hash, w.key)
		}
		switch {
		case !found, overwrite(old, w.value):
		case len(w.key)+len(w.value) <= cachedBytes:
			put(c, slot, w.hash, w.key, w.value)
		default:
			clear(slot[:slotBytes])
		}
	}
}
