// Package flat is a hash table for the lookups that every deal makes in large tables.
//
// Go's own map reaches a key through a directory, a table and a group, and waits for memory at each. Here a key's slot
// follows from its hash alone, so it takes one wait, and Warm can begin that wait early.
package flat

import (
	"hash/maphash"
	"iter"

	"harbourline.example/calltree/internal/warm"
)

// seed is secret, so that nobody can choose keys that collide.
var seed = maphash.MakeSeed()

const leastSlots = 16

// Map is a table with linear probing, at most half full. The zero value is empty and ready for use.
type Map[K comparable, V any] struct {
	slots []slot[K, V]
	count int
}

type slot[K comparable, V any] struct {
	value V
	// hash is zero only in an empty slot.
	hash uint64
	key  K
}

func hashOf[K comparable](key K) uint64 { return maphash.Comparable(seed, key) | 1<<63 }

// find returns the place of a key, or else of the empty slot in which it belongs.
func (m *Map[K, V]) find(hash uint64, key K) uint64 {
	mask := uint64(len(m.slots) - 1)
	for at := hash & mask; ; at = (at + 1) & mask {
		if s := &m.slots[at]; s.hash == 0 || s.hash == hash && s.key == key {
			return at
		}
	}
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.count }

// Warm begins to fetch a key's slot into the processor's cache.
func (m *Map[K, V]) Warm(key K) {
	if len(m.slots) > 0 {
		warm.Record(&m.slots[hashOf(key)&uint64(len(m.slots)-1)])
	}
}

// Get returns the zero value if the key is absent.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.count == 0 {
		return value
	}
	return m.slots[m.find(hashOf(key), key)].value
}

// Set adds a key, or replaces its value.
func (m *Map[K, V]) Set(key K, value V) {
	if 2*m.count >= len(m.slots) {
		m.resize(max(2*len(m.slots), leastSlots))
	}
	hash := hashOf(key)
	s := &m.slots[m.find(hash, key)]
	if s.hash == 0 {
		m.count++
	}
	s.value, s.hash, s.key = value, hash, key
}

func (m *Map[K, V]) resize(slots int) {
	old := m.slots
	m.slots = make([]slot[K, V], slots)
	for _, s := range old {
		if s.hash != 0 {
			m.slots[m.find(s.hash, s.key)] = s
		}
	}
}

// Clear removes every key, and leaves room for about as many.
func (m *Map[K, V]) Clear() {
	if len(m.slots) > max(8*m.count, leastSlots) {
		m.slots = make([]slot[K, V], len(m.slots)/2)
	}
	clear(m.slots)
	m.count = 0
}

// Delete removes a key, and moves back the keys that had been pushed past it, so that it leaves no mark.
func (m *Map[K, V]) Delete(key K) {
	if m.count == 0 {
		return
	}
	hole, mask := m.find(hashOf(key), key), uint64(len(m.slots)-1)
	if m.slots[hole].hash == 0 {
		return
	}
	for at := (hole + 1) & mask; m.slots[at].hash != 0; at = (at + 1) & mask {
		if pushed := (at - m.slots[at].hash) & mask; pushed >= (at-hole)&mask {
			m.slots[hole], hole = m.slots[at], at
		}
	}
	m.slots[hole] = slot[K, V]{}
	m.count--
}

// Keys yields every key, in an order that differs between processes. The map must not change meanwhile.
func (m *Map[K, V]) Keys() iter.Seq[K] {
	return func(yield func(K) bool) {
		for _, s := range m.slots {
			if s.hash != 0 && !yield(s.key) {
				return
			}
		}
	}
}

// Values is Keys for the values.
func (m *Map[K, V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, s := range m.slots {
			if s.hash != 0 && !yield(s.value) {
				return
			}
		}
	}
}
