package mesh

import "errors"

var errRegreeting = errors.New("it is being made again, to hear of handovers")

// Regreet makes the links to this ledger's validators again. Handovers are shown only as a link is made, and a validator
// that was starting at that moment had none to show yet.
func (m *Mesh) Regreet() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for who, l := range m.links {
		if who.ledger == m.ledger {
			l.mu.Lock()
			l.drop(l.current, errRegreeting)
			l.mu.Unlock()
		}
	}
}
