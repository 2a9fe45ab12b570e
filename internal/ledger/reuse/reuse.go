// Package reuse hands out records again, so that a steady load makes little garbage.
package reuse

// spare is how many records a pool keeps for later. What a burst needed beyond that is left to the collector.
const spare = 8192

// Pool is the records of one type. The zero value is ready for use.
type Pool[T any] struct {
	free, retired []*T
	// cold counts the free records that may have left the processor's cache, which are the first in the list.
	cold   int
	warmth byte
}

// warmedTogether is how many cold records are fetched at once.
const warmedTogether = 8

// New returns a zero record.
func (p *Pool[T]) New() *T {
	last := len(p.free) - 1
	if last < 0 {
		return new(T)
	}
	if last < p.cold {
		p.cold = max(len(p.free)-warmedTogether, 0)
		for _, record := range p.free[p.cold:] {
			p.warmth += Warm(record)
		}
	}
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
	for _, record := range p.retired[:min(len(p.retired), spare-len(p.free))] {
		*record = zero
		p.free = append(p.free, record)
	}
	p.cold = max(p.cold, len(p.free)-warmedTogether)
	clear(p.retired)
	p.retired = p.retired[:0]
}
