package serial

import (
	"math"
	"slices"
	"sort"
)

// Record is one record's values in order: the last folded one, then one for each commit since.
type Record[V any] struct {
	// Values begins with the first value alone, and grows by Write.
	Values  []V
	writers []*Commit // writers[i] wrote Values[i+1]
	readers []*Commit // of the last value, which the next writer must follow

	// Where each value's time begins at the earliest, and at the latest by each clock. Worked out when first needed.
	begins [clocks][]float64
}

// Last is the newest value.
func (r *Record[V]) Last() V { return r.Values[len(r.Values)-1] }

// Write puts a commit after the last value's writer and readers.
func (r *Record[V]) Write(c *Commit, value V) {
	if len(r.writers) > 0 {
		r.writers[len(r.writers)-1].precedes(c)
	}
	for _, reader := range r.readers {
		reader.precedes(c)
	}
	r.Values, r.writers, r.readers = append(r.Values, value), append(r.writers, c), nil
}

// Read puts a commit between the writer of a value and the next one.
func (r *Record[V]) Read(c *Commit, index int) {
	if index > 0 {
		r.writers[index-1].precedes(c)
	}
	if index < len(r.writers) {
		c.precedes(r.writers[index])
	} else {
		r.readers = append(r.readers, c)
	}
}

// Window is the indexes, from low up to but not including high, of the values that could be seen during a span.
func (r *Record[V]) Window(during Span) (low, high int) {
	if len(r.begins[byEarliest]) != len(r.writers) {
		r.index()
	}
	low, _ = slices.BinarySearch(r.begins[during.Clock], during.StartMs)
	return low, 1 + countThrough(r.begins[byEarliest], during.EndMs)
}

func countThrough(ascending []float64, ms float64) int {
	return sort.Search(len(ascending), func(i int) bool { return ascending[i] > ms })
}

func (r *Record[V]) index() {
	for clock := range clocks {
		r.begins[clock] = make([]float64, len(r.writers))
	}
	earliest := math.Inf(-1)
	for i, c := range r.writers {
		earliest = max(earliest, c.EarliestMs)
		r.begins[byEarliest][i] = earliest
	}
	// A value has surely been reached once it, or any later one, is known to be done.
	saved, applied := math.Inf(1), math.Inf(1)
	for i, c := range slices.Backward(r.writers) {
		saved, applied = min(saved, c.SavedMs), min(applied, c.AppliedMs)
		r.begins[BySaved][i], r.begins[ByApplied][i] = saved, applied
	}
}

// During is the values that could be seen during a span.
func (r *Record[V]) During(during Span) []V {
	low, high := r.Window(during)
	return r.Values[low:max(low, high)]
}

// Fold forgets the folded commits, and reports whether that leaves only a value.
func (r *Record[V]) Fold() (settled bool) {
	over := 0
	for over < len(r.writers) && r.writers[over].folded {
		over++
	}
	r.Values, r.writers = slices.Delete(r.Values, 0, over), slices.Delete(r.writers, 0, over)
	r.readers, r.begins = slices.DeleteFunc(r.readers, func(c *Commit) bool { return c.folded }), [clocks][]float64{}
	return len(r.writers)+len(r.readers) == 0
}
