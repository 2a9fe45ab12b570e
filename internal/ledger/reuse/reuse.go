// Package reuse hands out records again, so that a steady load makes little garbage.
package reuse

import (
	"reflect"

	"harbourline.example/calltree/internal/warm"
)

// spare is how many records a pool keeps for later. What a burst needed beyond that is left to the collector.
const spare = 8192

// Pool is the records of one type. The zero value is ready for use.
type Pool[T any] struct {
	free, retired []*T
}

// warmLead is how many turns before it is handed out a record is fetched into the processor's cache.
const warmLead = 2

// New returns a zero record.
func (p *Pool[T]) New() *T {
	last := len(p.free) - 1
	if last < 0 {
		return new(T)
	}
	warm.Record(p.free[max(last-warmLead, 0)])
	record := p.free[last]
	p.free[last], p.free = nil, p.free[:last]
	return record
}

// Retire gives a record back. It stays as it is until Recycle, so lists that still name it need not be searched.
func (p *Pool[T]) Retire(record *T) { p.retired = append(p.retired, record) }

// Recycle lets the retired records be handed out again. Nothing may refer to them any more.
func (p *Pool[T]) Recycle() {
	if len(p.retired) == 0 {
		return
	}
	var zero T
	for _, record := range p.retired {
		*record = zero // Records lead to each other, so a stale pointer to one that is not kept could hold thousands in memory.
	}
	p.free = append(p.free, p.retired[:min(len(p.retired), spare-len(p.free))]...)
	clear(p.retired)
	p.retired = p.retired[:0]
}

// Emptied returns a list for the next block. It keeps its room, unless an unusual block has left it far more than it now needs.
func Emptied[T any](list []T) []T {
	const smallBytes = 1 << 20
	clear(list)
	if cap(list) > 4*len(list) && uintptr(cap(list))*reflect.TypeFor[T]().Size() > smallBytes {
		return nil
	}
	return list[:0]
}
