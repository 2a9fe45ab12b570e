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
		if last := l.lastHeard(); last.After(heard) {
			heard = last
		}
		if n == seat {
			asked = l
		}
	}
	if asked != nil && heard.Before(since) {
		asked.sound()
	}
	return heard
}

// SoundSeats asks for a sign of life from each other seat of this ledger from which nothing has arrived since a time.
func (m *Mesh) SoundSeats(since time.Time) {
	for _, l := range m.silentSeats(since) {
		l.sound()
	}
}

// SilentSeats names those seats. A validator that has no seat names none, since the ledger does not depend on its links.
func (m *Mesh) SilentSeats(since time.Time) (names []string) {
	for _, l := range m.silentSeats(since) {
		names = append(names, l.Name)
	}
	return names
}

func (m *Mesh) silentSeats(since time.Time) (silent []*link) {
	if m.seatless.Load() {
		return nil
	}
	for _, validator := range m.Validators(m.ledger).GetValidators() {
		if l := m.link(id{m.ledger, Key(validator.GetNodeKey())}); l != nil && l.opened.Before(since) && l.lastHeard().Before(since) {
			silent = append(silent, l)
		}
	}
	return silent
}

func (l *link) lastHeard() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard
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
	l.ask()
	l.flush()
}

// ask has the next flush ping the link, or dial it.
func (l *link) ask() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sounded = l.current == nil
	if !l.sounded {
		l.current.wantsPing = true
	}
}
