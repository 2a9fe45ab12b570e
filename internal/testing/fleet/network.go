package fleet

import (
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
)

// link is one direction of a connection. As in the mesh, messages on it arrive in order, and are lost only when it is reset.
type link struct {
	from, to *machine
	// lastAt is when the last message arrives.
	lastAt time.Duration
	// waiting are the messages that may share a write with a later one.
	waiting []mesh.Message
	// broken is set once a message has been lost, after which no other arrives.
	broken bool
}

func (m *machine) delayTo(peer *machine) time.Duration {
	if peer.group == m.group {
		return m.near
	}
	return m.across
}

func (m *machine) reaches(peer *machine) bool {
	return m.cuts[peer] == 0 && m.key != peer.key && m.liar.speaksTo(peer) && peer.liar.speaksTo(m)
}

// dial connects those that can be. Two that greet each other show their handovers, even if one is then turned away.
func (f *Fleet) dial() {
	for i, a := range f.machines {
		for _, b := range f.machines[:i] {
			there, back := a.links[b.index], b.links[a.index]
			if there != nil && !there.broken && !back.broken || a.session == nil || b.session == nil || a.pauses+b.pauses > 0 ||
				!a.reaches(b) || !b.reaches(a) || !a.lists(b) && !b.lists(a) {
				continue
			}
			a.disconnect(b, true)
			if a.greet(b) && b.greet(a) && a.lists(b) && b.lists(a) {
				a.links[b.index], b.links[a.index] = &link{from: a, to: b}, &link{from: b, to: a}
				a.connected(b)
				b.connected(a)
			}
		}
	}
}

// greet reports whether the peer's ledger is registered here.
func (m *machine) greet(peer *machine) bool {
	if m.session.known[peer.name] == nil {
		return false
	}
	if m.session.learn(peer.sets[peer.session.sealed]) {
		m.reconcile()
	}
	return true
}

func (m *machine) connected(peer *machine) {
	if m.replica != nil && peer.group == m.group {
		m.replica.connected(peer.key)
	}
}

// disconnect ends a connection. If that is noticed, each end hears of it after a message's delay.
func (m *machine) disconnect(peer *machine, noticed bool) {
	if noticed && m.links[peer.index] != nil && peer.group == m.group {
		m.lost(peer)
		peer.lost(m)
	}
	m.links[peer.index], peer.links[m.index] = nil, nil
}

func (m *machine) lost(peer *machine) {
	if r := m.replica; r != nil {
		r.later(m.near, func() { r.step(func(now time.Time) { r.path.Lost(now, peer.key) }) })
	}
}

func (m *machine) linkTo(key mesh.Key) *link {
	for _, l := range m.links {
		if l != nil && l.to.key == key {
			return l
		}
	}
	return nil
}

// RoundTrip is what pings would show.
func (m *machine) RoundTrip(key mesh.Key) time.Duration {
	switch l := m.linkTo(key); {
	case l == nil:
		return 0
	case l.to.liar.does(answersPingsLate):
		return time.Hour
	default:
		return 2 * m.delayTo(l.to)
	}
}

func (m *machine) send(message mesh.Message) {
	l := m.linkTo(message.To)
	if l == nil {
		return
	}
	if m.liar != nil {
		if message.Bytes = m.liar.rewrite(message); message.Bytes == nil {
			return
		}
	}
	if l.waiting = append(l.waiting, message); message.Within == 0 {
		l.flush()
	} else {
		m.After(message.Within, func() { m.whenAwake(l.flush) })
	}
}

func (l *link) flush() {
	from, to, messages := l.from, l.to, l.waiting
	if l.waiting = nil; len(messages) == 0 {
		return
	}
	delay := from.delayTo(to)
	l.lastAt = max(l.lastAt, from.Now()+delay+from.upTo(delay/8)+to.takes(1))
	from.After(l.lastAt-from.Now(), func() {
		l.broken = l.broken || from.cuts[to] > 0
		if !l.broken {
			to.whenAwake(func() { l.arrive(messages) })
		}
	})
}

func (l *link) arrive(messages []mesh.Message) {
	from, to := l.from, l.to
	for _, message := range messages {
		if from.links[to.index] == l && to.replica != nil {
			from.Tally["messages"]++
			from.note(message.Bytes)
			to.replica.receive(from, message)
		}
	}
}
