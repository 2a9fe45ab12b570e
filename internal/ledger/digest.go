package ledger

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"
)

// digestingStore gathers a block's writes for the state digest, and samples its reads.
type digestingStore struct {
	Store
	writes []byte
	// last is the block before those writes, which may not be in the digest yet.
	last *Result
	// spare is the room of writes that are in the digest.
	spare  atomic.Pointer[[]byte]
	reads  uint
	sample func(key string)
	warmer warmer

	// While trials are open, written has a bit set for every key that has changed since the first was made.
	written           []uint64
	watching, changed bool
	// known are values that are sure to be right until the next write.
	known []read
}

const writtenBits = 1 << 18

// writtenSeed is secret. Keys that collide would cost only time.
var writtenSeed = maphash.MakeSeed()

func writtenHash(key string) uint32 { return uint32(maphash.String(writtenSeed, key) % writtenBits) }

func (s *digestingStore) watchWrites() {
	if s.written == nil {
		s.written = make([]uint64, writtenBits/64)
	}
	s.watching = true
}

func (s *digestingStore) forgetWrites() {
	if s.changed {
		clear(s.written)
	}
	s.watching, s.changed = false, false
}

func (s *digestingStore) noteWrite(key string) {
	if s.watching {
		hash := writtenHash(key)
		s.written[hash/64] |= 1 << (hash % 64)
		s.changed, s.known = true, nil
	}
}

// confirm reports whether the values that a trial has seen are still the store's. All its reads are then known.
func (s *digestingStore) confirm(reads []read) bool {
	for i := 0; s.changed && i < len(reads); i++ {
		r := &reads[i]
		if s.written[r.hash/64]>>(r.hash%64)&1 == 0 {
			continue
		}
		now := s.Store.Get(r.key)
		if r.seen && !bytes.Equal(now, r.value) {
			return false
		}
		r.value = now
	}
	s.known = reads
	return true
}

func (s *digestingStore) warmRead(key string) {
	if s.known == nil {
		s.warmer.WarmRead(key)
	}
}

func (s *digestingStore) Get(key string) []byte {
	for i := range s.known {
		if s.known[i].key == key {
			return s.known[i].value
		}
	}
	s.reads++
	if s.reads%ReadsPerSample == 0 {
		s.sample(key)
	}
	return s.Store.Get(key)
}

func (s *digestingStore) Set(key string, value []byte) {
	if size := len(key) + len(value); size > cap(s.writes)-len(s.writes) {
		s.writes = slices.Grow(s.writes, size+len(s.writes)) // Appending grows a large slice by only a quarter at a time.
	}
	s.writes = appendField(appendField(s.writes, key), value)
	s.noteWrite(key)
	s.Store.Set(key, value)
}

func (s *digestingStore) Delete(key string) {
	s.writes = appendField(appendField(s.writes, key), "")
	s.noteWrite(key)
	s.Store.Delete(key)
}
