package certify

import (
	"sync"

	"harbourline.example/calltree/identity"
)

// memo remembers recent verdicts, and lets a goroutine wait for one that another is still working out.
type memo[T any] struct {
	limit  int
	key    func(T) identity.Digest
	verify func([]T) []bool

	mu         sync.Mutex
	young, old map[identity.Digest]bool
	working    map[identity.Digest]chan struct{}
}

// newMemo keeps at least the last limit verdicts, and at most twice as many.
func newMemo[T any](limit int, key func(T) identity.Digest, verify func([]T) []bool) *memo[T] {
	return &memo[T]{
		limit: limit, key: key, verify: verify,
		young:   map[identity.Digest]bool{},
		old:     map[identity.Digest]bool{},
		working: map[identity.Digest]chan struct{}{},
	}
}

type question struct {
	index int
	key   identity.Digest
}

func (m *memo[T]) verdicts(items []T) []bool {
	verdicts := make([]bool, len(items))
	open := make([]question, len(items))
	for i, item := range items {
		open[i] = question{index: i, key: m.key(item)}
	}
	for len(open) > 0 {
		done := make(chan struct{})
		mine, theirs, wait := m.divide(open, verdicts, done)
		if len(mine) > 0 {
			batch := make([]T, len(mine))
			for n, q := range mine {
				batch[n] = items[q.index]
			}
			m.settle(mine, m.verify(batch), verdicts)
			close(done)
		}
		open = theirs
		if len(open) > 0 {
			<-wait
		}
	}
	return verdicts
}

// divide fills in the verdicts that are known, and takes on the questions that nobody is working on.
func (m *memo[T]) divide(open []question, verdicts []bool, done chan struct{}) (mine, theirs []question, wait chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, q := range open {
		if verdict, known := m.young[q.key]; known {
			verdicts[q.index] = verdict
		} else if verdict, known := m.old[q.key]; known {
			verdicts[q.index] = verdict
		} else if other := m.working[q.key]; other != nil {
			theirs, wait = append(theirs, q), other
		} else {
			mine = append(mine, q)
			m.working[q.key] = done
		}
	}
	return mine, theirs, wait
}

func (m *memo[T]) settle(mine []question, found, verdicts []bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for n, q := range mine {
		if len(m.young) >= m.limit {
			m.young, m.old = m.old, m.young
			clear(m.young)
		}
		verdicts[q.index], m.young[q.key] = found[n], found[n]
		delete(m.working, q.key)
	}
}
