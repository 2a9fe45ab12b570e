package fleet

import (
	"cmp"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
)

const (
	// turnBytes is how much of a machine's uplink one link gets at a time. Taking turns shares it as TCP would.
	turnBytes = 16 << 10
	// frameBytes is what TLS, TCP and IP add to a write.
	frameBytes = 100
	// queueBytes is how much may be unsent on a link before it is reset.
	queueBytes = 3 * mesh.MessageBytes
)

// write is some messages that wait for the uplink.
type write struct {
	messages []mesh.Message
	unsent   int
	at       time.Duration
}

// Narrow puts the seats of the same number on one uplink of so many Mbit/s, as if they shared a machine, for a time. It is
// called before anything waits for an uplink.
func (f *Fleet) Narrow(mbit int, lasts time.Duration) {
	f.tell("uplinks carry %d Mbit/s for %v", mbit, lasts)
	f.disturb(lasts)
	hosts := f.groups[0].seated()
	for _, g := range f.groups {
		for seat, m := range g.seated() {
			m.host = hosts[seat%len(hosts)]
		}
	}
	f.uplink = mbit * megabit
	f.After(lasts, func() { f.uplink = 1000 * megabit })
}

// carrying returns how long an uplink takes over some bytes.
func (f *Fleet) carrying(bytes int) time.Duration {
	if f.uplink == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(f.uplink)
}

// flush begins to send what has been waiting. A liar's uplink has no limit.
func (l *link) flush() {
	m, messages := l.from, l.waiting
	l.waiting = nil
	if m.uplink == 0 || !m.honest() {
		l.propagate(messages)
		return
	}
	for _, message := range messages {
		size := len(message.Bytes) + frameBytes/len(messages)
		l.queuedBytes += size
		if last := len(l.queue) - 1; last >= 0 && l.queue[last].unsent+size <= turnBytes {
			l.queue[last].messages, l.queue[last].unsent = append(l.queue[last].messages, message), l.queue[last].unsent+size
		} else {
			l.queue = append(l.queue, write{[]mesh.Message{message}, size, m.Now()})
		}
	}
	if l.queuedBytes > queueBytes {
		m.Tally["links reset for a full queue"]++
		m.disconnect(l.to, true)
	}
	if len(l.queue) > 0 && !l.sending {
		l.sending = true
		host := cmp.Or(m.host, m)
		host.sending = append(host.sending, l)
		if len(host.sending) == 1 {
			host.transmit()
		}
	}
}

// ping measures a link for as long as it is open. A ping waits as long as the last writes in each direction have.
func (l *link) ping() {
	m, back := l.from, l.to.links[l.from.index]
	if !l.open() || back == nil {
		return
	}
	began := m.wall()
	m.After(2*m.delayTo(l.to)+l.waited+back.waited, func() {
		m.After(max(l.pings.Answered(began, m.wall()).Sub(m.wall()), 0), l.ping)
	})
}

// measured returns what pings show of a link. They are simulated only once uplinks have been narrowed.
func (l *link) measured() (least, usual time.Duration) {
	m, trip := l.from, 2*l.from.delayTo(l.to)
	if m.host == nil {
		return trip, trip
	}
	if l.pings == nil {
		l.pings = new(mesh.Pinger)
		began := m.wall().Add(-trip - m.upTo(time.Second))
		m.After(max(l.pings.Answered(began, began.Add(trip)).Sub(m.wall()), 0), l.ping)
	}
	return l.pings.RoundTrips()
}

// transmit gives the next link its turn. What a link has begun to send leaves even while the machine is paused.
func (m *machine) transmit() {
	l := m.sending[0]
	size := min(l.queue[0].unsent, turnBytes)
	l.queuedBytes -= size
	var sent []mesh.Message
	l.queue[0].unsent -= size
	if l.queue[0].unsent == 0 {
		l.waited = m.Now() - l.queue[0].at
		sent, l.queue = l.queue[0].messages, l.queue[1:]
	}
	m.After(m.carrying(size), func() {
		l.propagate(sent)
		m.sending = m.sending[1:]
		l.sending = len(l.queue) > 0 && l.open()
		if l.sending {
			m.sending = append(m.sending, l)
		}
		if len(m.sending) > 0 {
			m.transmit()
		}
	})
}
