package mesh

import (
	"errors"
	"time"
)

var errRegreeting = errors.New("it is being made again, to show handovers")

// Knows reports whether a validator of this ledger has heard of an epoch, and of every handover that this one can show. If not,
// their link is made again. Handovers are shown only as a link is made, and a validator that was starting had none to show yet.
func (m *Mesh) Knows(peer Key, epoch uint64) bool {
	return m.knows(peer, max(epoch, uint64(len(m.directory.handovers()))))
}

func (m *Mesh) knows(peer Key, epoch uint64) bool {
	l := m.link(id{m.ledger, peer})
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.current
	knows := s != nil && s.knownEpoch >= epoch
	if !knows && s != nil && time.Since(s.greetedAt) >= redialEvery {
		l.drop(s, errRegreeting)
	}
	return knows
}

// Regreet makes those links within this ledger again on which a handover has not been shown.
func (m *Mesh) Regreet() { m.RegreetBefore(uint64(len(m.directory.handovers()))) }

// RegreetBefore is Regreet for the handovers that lead to an epoch.
func (m *Mesh) RegreetBefore(epoch uint64) {
	for _, e := range m.directory.all() {
		if e.Ledger == m.ledger {
			m.knows(e.Key, epoch)
		}
	}
}
