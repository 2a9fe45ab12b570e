package ledger

import (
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
}

func (s *digestingStore) Get(key string) []byte {
	if s.reads++; s.reads%ReadsPerSample == 0 {
		s.sample(key)
	}
	return s.Store.Get(key)
}

func (s *digestingStore) Set(key string, value []byte) {
	if size := len(key) + len(value); size > cap(s.writes)-len(s.writes) {
		s.writes = slices.Grow(s.writes, size+len(s.writes)) // Appending grows a large slice by only a quarter at a time.
	}
	s.writes = appendField(appendField(s.writes, key), value)
	s.Store.Set(key, value)
}

func (s *digestingStore) Delete(key string) {
	s.writes = appendField(appendField(s.writes, key), "")
	s.Store.Delete(key)
}
