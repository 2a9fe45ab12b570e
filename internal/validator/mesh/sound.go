package mesh

import "time"

// Sound returns when anything last arrived from any validator of a ledger. If that was before a time, it asks the one in a
// seat for a sign of life, and dials it if need be. An idle link is otherwise never found to be dead.
func (m *Mesh) Sound(ledger string, seat int, since time.Time) (heard time.Time) {
	var asked *link
	for n, validator := range m.Validators(ledger).GetValidators() {
		l := m.link(id{ledger, Key(validator.GetNodeKey())})
		if l == nil {
			continue
		}
		l.mu.Lock()
		if l.heard.After(heard) {
			heard = l.heard
		}
		l.mu.Unlock()
		if n == seat {
			asked = l
		}
	}
	if asked != nil && heard.Before(since) {
		asked.sound()
	}
	return heard
}

// Hail asks every validator of a ledger for a sign of life. It returns the shortest round trip that any has shown, or zero.
func (m *Mesh) Hail(ledger string) (nearest time.Duration) {
	for _, validator := range m.Validators(ledger).GetValidators() {
		l := m.link(id{ledger, Key(validator.GetNodeKey())})
		if l == nil {
			continue
		}
		if trip, _ := l.roundTrip(); trip > 0 && (nearest == 0 || trip < nearest) {
			nearest = trip
		}
		l.sound()
	}
	return nearest
}

func (l *link) sound() {
	l.mu.Lock()
	l.sounded = l.current == nil
	if !l.sounded {
		l.current.wantsPing = true
	}
	l.mu.Unlock()
	l.flush()
}
