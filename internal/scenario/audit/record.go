package audit

import (
	"hash/maphash"
	"math"
	"slices"
	"sort"
)

var seed = maphash.MakeSeed()

// fingerprint stands for a key or a value that is not worth its memory.
type fingerprint = uint64

func fingerprintOf(text string) fingerprint { return maphash.String(seed, text) }

// record is one record's values in order: the last folded one, then one for each commit since.
type record[V any] struct {
	values   []V
	writers  []*commit // writers[i] wrote values[i+1]
	readers  []*commit // of the last value, which the next writer must follow
	unplaced []*commit // writers that wait for the one before them

	// Where each value's time begins at the earliest, and at the latest by each clock. Worked out when first needed.
	begins [clocks][]float64
}

func (r *record[V]) last() V { return r.values[len(r.values)-1] }

func (r *record[V]) write(c *commit, value V) {
	if len(r.writers) > 0 {
		r.writers[len(r.writers)-1].precedes(c)
	}
	for _, reader := range r.readers {
		reader.precedes(c)
	}
	r.values, r.writers, r.readers = append(r.values, value), append(r.writers, c), nil
}

// read puts a commit between the writer of a value and the next one.
func (r *record[V]) read(c *commit, index int) {
	if index > 0 {
		r.writers[index-1].precedes(c)
	}
	if index < len(r.writers) {
		c.precedes(r.writers[index])
	} else {
		r.readers = append(r.readers, c)
	}
}

// window is the indexes, from low up to but not including high, of the values that could be seen during a span.
func (r *record[V]) window(during span) (low, high int) {
	if len(r.begins[byEarliest]) != len(r.writers) {
		r.index()
	}
	low, _ = slices.BinarySearch(r.begins[during.clock], during.startMs)
	return low, 1 + countThrough(r.begins[byEarliest], during.endMs)
}

func countThrough(ascending []float64, ms float64) int {
	return sort.Search(len(ascending), func(i int) bool { return ascending[i] > ms })
}

func (r *record[V]) index() {
	for clock := range clocks {
		r.begins[clock] = make([]float64, len(r.writers))
	}
	earliest := math.Inf(-1)
	for i, c := range r.writers {
		earliest = max(earliest, c.earliestMs)
		r.begins[byEarliest][i] = earliest
	}
	// A value has surely been reached once it, or any later one, is known to be done.
	saved, applied := math.Inf(1), math.Inf(1)
	for i, c := range slices.Backward(r.writers) {
		saved, applied = min(saved, c.savedMs), min(applied, c.appliedMs)
		r.begins[bySaved][i], r.begins[byApplied][i] = saved, applied
	}
}

func (r *record[V]) during(during span) []V {
	low, high := r.window(during)
	return r.values[low:max(low, high)]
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
		r = &record[V]{values: append(make([]V, 0, 2), rs.settled(key))}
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

func (rs *records[V]) during(key string, during span) []V {
	if r := rs.live[key]; r != nil {
		return r.during(during)
	}
	return []V{rs.settled(key)}
}

func (rs *records[V]) fold() {
	for key, r := range rs.live {
		over := 0
		for over < len(r.writers) && r.writers[over].folded {
			over++
		}
		r.values, r.writers = slices.Delete(r.values, 0, over), slices.Delete(r.writers, 0, over)
		r.readers, r.begins = slices.DeleteFunc(r.readers, func(c *commit) bool { return c.folded }), [clocks][]float64{}
		if len(r.writers)+len(r.readers)+len(r.unplaced) == 0 {
			rs.folded[fingerprintOf(key)] = r.values[0]
			delete(rs.live, key)
		}
	}
}
