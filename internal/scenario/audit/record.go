package audit

import (
	"hash/maphash"

	"harbourline.example/calltree/internal/scenario/serial"
)

var seed = maphash.MakeSeed()

// fingerprint stands for a key or a value that is not worth its memory.
type fingerprint = uint64

func fingerprintOf(text string) fingerprint { return maphash.String(seed, text) }

// record is a record's values, and the writers that wait for the one before them.
type record[V any] struct {
	serial.Record[V]
	unplaced []*commit
}

// records holds the records of one kind. Those that no unfolded commit has touched are only a value.
type records[V any] struct {
	first  func(key string) V
	live   map[string]*record[V]
	folded map[fingerprint]V
}

func newRecords[V any](first func(key string) V) *records[V] {
	return &records[V]{first: first, live: map[string]*record[V]{}, folded: map[fingerprint]V{}}
}

func (rs *records[V]) get(key string) *record[V] {
	r := rs.live[key]
	if r == nil {
		r = &record[V]{Record: serial.Record[V]{Values: append(make([]V, 0, 2), rs.settled(key))}}
		rs.live[key] = r
	}
	return r
}

func (rs *records[V]) expect(key string, writer *commit) {
	r := rs.get(key)
	r.unplaced = append(r.unplaced, writer)
}

func (rs *records[V]) settled(key string) V {
	if value, ok := rs.folded[fingerprintOf(key)]; ok {
		return value
	}
	return rs.first(key)
}

func (rs *records[V]) during(key string, during serial.Span) []V {
	if r := rs.live[key]; r != nil {
		return r.During(during)
	}
	return []V{rs.settled(key)}
}

func (rs *records[V]) fold() {
	for key, r := range rs.live {
		settled := r.Fold()
		if settled && len(r.unplaced) == 0 {
			rs.folded[fingerprintOf(key)] = r.Values[0]
			delete(rs.live, key)
		}
	}
}
