package order

import "sync"

// Signed says that this validator has signed the header with a digest at a height. The signature leaves the validator only
// once its engine has recorded this, so that no power cut lets it sign another header there.
type Signed struct {
	Height uint64
	Digest []byte
	// Anticipated is the ID of the block, if it was not final yet. The digest is then given back only with a block
	// that has the same payload, after the same payloads.
	Anticipated []byte
}

// SignedQueue holds what an engine has yet to record. It is safe for concurrent use.
type SignedQueue struct {
	mu      sync.Mutex
	waiting []Signed
}

// Add does not block.
func (q *SignedQueue) Add(signed []Signed) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, signed...)
}

// Take empties the queue.
func (q *SignedQueue) Take() (signed []Signed) {
	q.mu.Lock()
	defer q.mu.Unlock()
	signed, q.waiting = q.waiting, nil
	return signed
}
