package mesh

import "harbourline.example/calltree/internal/protocol/limits"

// neededOf returns the format that a validator of a ledger must know for a link. One of this ledger that is turned away for that
// is given no block that it would misread, so it signs nothing wrong, and catches up once it has been upgraded.
func (m *Mesh) neededOf(ledger string) uint32 {
	if ledger != m.ledger {
		return limits.SharedFormat
	}
	m.directory.mu.RLock()
	defer m.directory.mu.RUnlock()
	return limits.Written(m.directory.roster.Format)
}

// Speaks returns the newest format that the other end of a link knows, or 0 if there is no link.
func (m *Mesh) Speaks(ledger string, peer Key) uint32 {
	l := m.link(id{ledger, peer})
	if l == nil {
		return 0
	}
	if route := l.route.Load(); route != nil {
		return route.Speaks
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil {
		return 0
	}
	return l.current.speaks
}
