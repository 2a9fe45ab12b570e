package order

import "sync"

// Signed says that this validator has signed the header with a digest at a height.
type Signed struct {
	Height uint64
	Digest []byte
	// Anticipated is the ID of the block, if it was not final yet. The digest is then given back with no other block.
	Anticipated []byte
}

// SignedQueue carries what a validator has signed to its engine. The engine writes that to its log, where it is synced
// with the next vote or block, and gives it back in Block.Signed if it delivers that height again. So a validator
// remembers what it has signed without a sync of its own for each block.
//
// It is safe for concurrent use. A nil queue is always empty.
type SignedQueue struct {
	mu      sync.Mutex
	waiting []Signed
	closed  bool
}

// Add reports false once the engine has stopped. The signatures must then not leave the validator.
func (q *SignedQueue) Add(signed []Signed) bool {
	if len(signed) == 0 {
		return true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed {
		q.waiting = append(q.waiting, signed...)
	}
	return !q.closed
}

// Take empties the queue.
func (q *SignedQueue) Take() (signed []Signed) {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	signed, q.waiting = q.waiting, nil
	return signed
}

// Close is called by the engine before its last Take.
func (q *SignedQueue) Close() {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}
