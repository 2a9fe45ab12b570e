package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"harbourline.example/calltree/internal/warm"
)

const (
	chunkBits  = 16
	chunkBytes = 1 << chunkBits
	leastSlots = 64
	// An entry is the sizes of its key and its value, and then those two.
	headBytes = 8
	// usualEntryBytes is enough for most entries.
	usualEntryBytes = 64
	// noValue is the size of the value of a key that has none.
	noValue = math.MaxUint32
)

// layer is a set of writes, in which a nil value is a deletion. It is a hash table with no pointer for the collector to
// follow, since it may hold a million keys.
type layer struct {
	// A slot is zero, or the upper half of a key's hash and then the place of its entry. At most half are in use.
	slots  []uint64
	chunks [][]byte
	// firsts has the place of each key's first entry.
	firsts []place
	bytes  int

	indexing sync.Mutex
	indexes  map[string]*index
}

// place is the number of a chunk, and an offset in it. No entry is in chunk 0.
type place uint32

func newLayer(expectedKeys int) *layer {
	return &layer{
		slots: make([]uint64, max(2<<bits.Len(uint(expectedKeys)), leastSlots)), chunks: [][]byte{nil},
		firsts: make([]place, 0, expectedKeys), indexes: map[string]*index{},
	}
}

func appendEntry[Key string | []byte](to []byte, key Key, value []byte) []byte {
	size := uint32(len(value))
	if value == nil {
		size = noValue
	}
	to = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(to, uint32(len(key))), size)
	return append(append(to, key...), value...)
}

func cutEntry(from []byte) (key, value []byte) {
	end := headBytes + binary.LittleEndian.Uint32(from)
	if size := binary.LittleEndian.Uint32(from[4:]); size != noValue {
		value = from[end:][:size:size]
	}
	return from[headBytes:end], value
}

// overwrite puts a value in the place of an entry's, if it fits exactly.
func overwrite(old, value []byte) bool {
	return len(old) == len(value) && (old == nil) == (value == nil) && copy(old, value) == len(old)
}

func (l *layer) entry(at place) (key, value []byte) {
	return cutEntry(l.chunks[at>>chunkBits][at%chunkBytes:])
}

// warmLead is how far ahead a walk over entries fetches them into the processor's cache.
const warmLead = 8

// warmAhead fetches the entry that a walk will soon come to.
func (l *layer) warmAhead(places []place, i int) {
	if i+warmLead < len(places) {
		at := places[i+warmLead]
		rest := l.chunks[at>>chunkBits][at%chunkBytes:]
		warm.Bytes(rest[:min(len(rest), usualEntryBytes)])
	}
}

// home is the slot at which the search for a key begins.
func (l *layer) home(hash uint64) *uint64 { return &l.slots[hash>>32&uint64(len(l.slots)-1)] }

// find returns the slot of a key and its value, or else the empty slot in which it belongs.
func (l *layer) find(hash uint64, key string) (slot *uint64, value []byte) {
	for i := hash >> 32; ; i++ {
		slot = &l.slots[i&uint64(len(l.slots)-1)]
		if *slot == 0 {
			return slot, nil
		}
		if *slot>>32 == hash>>32 {
			if stored, value := l.entry(place(*slot)); string(stored) == key {
				return slot, value
			}
		}
	}
}

// get returns a copy, since the next write may be in the same place.
func (l *layer) get(hash uint64, key string) (value []byte, written bool) {
	slot, value := l.find(hash, key)
	return bytes.Clone(value), *slot != 0
}

func (l *layer) set(key string, value []byte) {
	hash := hashOf(key)
	slot, old := l.find(hash, key)
	fresh := *slot == 0
	if !fresh && overwrite(old, value) {
		return
	}
	at := l.add(key, value)
	*slot = hash>>32<<32 | uint64(at)
	if fresh {
		l.firsts = append(l.firsts, at)
		if 2*len(l.firsts) > len(l.slots) {
			l.grow()
		}
	}
}

func (l *layer) add(key string, value []byte) place {
	size, last := headBytes+len(key)+len(value), len(l.chunks)-1
	if last == 0 || len(l.chunks[last])+size > chunkBytes {
		// The first chunk grows as it fills, so that one small write after a checkpoint does not take a whole one.
		l.chunks, last = append(l.chunks, make([]byte, 0, max(size, min(last, 1)*chunkBytes))), last+1
	}
	at := place(last<<chunkBits | len(l.chunks[last]))
	l.chunks[last], l.bytes = appendEntry(l.chunks[last], key, value), l.bytes+size
	return at
}

func (l *layer) grow() {
	slots := make([]uint64, 2*len(l.slots))
	mask := uint64(len(slots) - 1)
	for _, slot := range l.slots {
		i := slot >> 32
		for slot != 0 && slots[i&mask] != 0 {
			i++
		}
		slots[i&mask] |= slot
	}
	l.slots = slots
}

func (l *layer) clone() *layer {
	clone := &layer{slots: slices.Clone(l.slots), firsts: slices.Clone(l.firsts), indexes: map[string]*index{}}
	for _, chunk := range l.chunks {
		clone.chunks = append(clone.chunks, bytes.Clone(chunk))
	}
	return clone
}

// sorted returns the latest entry of each key, in the order of the keys.
func (l *layer) sorted() []place {
	places := make([]place, 0, len(l.firsts))
	for _, slot := range l.slots {
		if slot != 0 {
			places = append(places, place(slot))
		}
	}
	l.sort(places, make([]uint64, len(places)), 0)
	return places
}

// sort orders entries whose keys agree up to a depth. It sorts numbers made of the next few bytes, and then each run of equal
// ones, which is twice as fast as comparing keys that are all over the memory.
func (l *layer) sort(places []place, scratch []uint64, depth int) {
	const few, step = 12, 4
	longer := false
	for i, at := range places {
		var next [step]byte
		l.warmAhead(places, i)
		key, _ := l.entry(at)
		longer = copy(next[:], key[min(depth, len(key)):]) > 0 || longer
		scratch[i] = uint64(binary.BigEndian.Uint32(next[:]))<<32 | uint64(at)
	}
	if !longer || len(places) <= few {
		slices.SortFunc(places, func(a, b place) int {
			x, _ := l.entry(a)
			y, _ := l.entry(b)
			return bytes.Compare(x, y)
		})
		return
	}
	slices.Sort(scratch)
	for from, to := 0, 0; from < len(places); from = to {
		for ; to < len(places) && scratch[to]>>32 == scratch[from]>>32; to++ {
			places[to] = place(scratch[to])
		}
		if to-from > 1 {
			l.sort(places[from:to], scratch[from:to], depth+step)
		}
	}
}
