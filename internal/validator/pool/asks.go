package pool

import "slices"

// Asks reports whether a query waits to be proposed.
func (p *Pool) Asks() bool {
	return slices.ContainsFunc(p.queues, func(q *Queue) bool { return q.kind == Query && p.peek(q) != nil })
}
