package mesh

import "time"

// Unregistered reports whether a validator of another ledger has lately said that its ledger has not registered this one,
// when it was dialled at some time or later. It has then never had a link to this one. To keep the answer fresh, something must
// be sent to it.
func (m *Mesh) Unregistered(ledger string, validator Key, since time.Time) bool {
	l := m.link(id{ledger, validator})
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current == nil && time.Since(l.unregisteredAt) < troubleLasts && !l.unregisteredAskedAt.Before(since)
}

// noteUnregistered also counts the answer as a sign of life.
func (l *link) noteUnregistered(askedAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unregisteredAt, l.unregisteredAskedAt = time.Now(), askedAt
	l.heard = l.unregisteredAt
}
