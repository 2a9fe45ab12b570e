package fleet

import (
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/mesh"
)

// link is one direction of a connection. As in the mesh, messages on it arrive in order, and are lost only when it is reset.
type link struct {
	from, to *machine
	// lastAt is when the last message arrives.
	lastAt time.Duration
	// waiting are the messages that may share a write with a later one.
	waiting []mesh.Message
	// queue waits for the uplink, and sending is set while the link has a turn coming.
	queue       []write
	queuedBytes int
	sending     bool
	// waited is how long the last write was in that queue.
	waited time.Duration
	pings  *mesh.Pinger
	// broken is set once a message has been lost, after which no other arrives.
	broken bool
	// unread have arrived. They are handled one at a time, by a thread that runs while there are any.
	unread []mesh.Message
}

func (m *machine) delayTo(peer *machine) time.Duration {
	if m.Layout != nil {
		return max(m.Layout.Delay(m.site, peer.site), leastUnit) + max(m.distance, peer.distance)
	}
	if peer.group == m.group {
		return m.near + max(m.distance, peer.distance)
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
			if there != nil && !there.broken && !back.broken || a.process == nil || b.process == nil || a.pauses+b.pauses > 0 ||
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
	if m.process.directory.Validators(peer.name) == nil {
		return false
	}
	if m.process.directory.Learn(peer.sets[len(peer.process.directory.Handovers())]) {
		m.dropStrangers()
	}
	return true
}

func (m *machine) lists(peer *machine) bool { return m.process.directory.Lists(peer.peer()) }

func (m *machine) dropStrangers() {
	for _, peer := range m.machines {
		if m.links[peer.index] != nil && !m.lists(peer) {
			m.disconnect(peer, true)
		}
	}
}

func (m *machine) connected(peer *machine) {
	if r := m.replica; r != nil && peer.group == m.group {
		r.threads.start(func() { r.driver.Connected(peer.key) })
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
	if r := m.replica; r != nil && m.detours().routeTo(peer.key) == nil {
		r.threads.AfterFunc(m.near, func() { r.driver.Lost(peer.key) })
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
	if route := m.detours().routeTo(key); route != nil {
		return route.Trip
	}
	switch l := m.linkTo(key); {
	case l == nil:
		return 0
	case l.to.liar.does(answersPingsLate):
		return time.Hour
	default:
		least, _ := l.measured()
		return least
	}
}

// orderNetwork is a machine's links as its engine sees them.
type orderNetwork struct{ *replica }

func (n orderNetwork) Send(to order.NodeKey, message []byte) { n.SendWithin(to, message, 0) }

func (n orderNetwork) SendWithin(to order.NodeKey, message []byte, within time.Duration) {
	n.noteUsed(len(message))
	n.send(mesh.Message{To: to, Channel: mesh.Order, Bytes: message, Within: within})
}

func (m *machine) send(message mesh.Message) {
	l := m.linkTo(message.To)
	if m.sharesLost && message.Channel == mesh.Shares || m.detours().send(message) || l == nil {
		return
	}
	if m.honest() {
		m.checkForm(message)
	} else {
		message.Bytes = m.liar.rewrite(l, message)
		if message.Bytes == nil {
			return
		}
	}
	l.noteSent(message)
	m.countMessage(message)
	l.waiting = append(l.waiting, message)
	if message.Within == 0 {
		l.flush()
	} else {
		m.process.threads.later(message.Within, l.flush)
	}
}

// push sends a liar's messages as they are.
func (l *link) push(messages ...mesh.Message) {
	for _, message := range messages {
		l.noteSent(message)
	}
	l.waiting = append(l.waiting, messages...)
	l.flush()
}

// propagate takes messages that have left the uplink to the other end.
func (l *link) propagate(messages []mesh.Message) {
	if len(messages) == 0 {
		return
	}
	from, to := l.from, l.to
	from.count("writes")
	delay := from.delayTo(to)
	jitter := delay / 8
	if from.Unit > 0 {
		jitter = 0
	}
	bytes := 0
	for _, message := range messages {
		bytes += len(message.Bytes)
	}
	delay += from.resending(to, bytes)
	l.lastAt = max(l.lastAt, from.Now()+delay+from.upTo(jitter)+to.takes(1))
	from.After(l.lastAt-from.Now(), func() {
		l.broken = l.broken || from.cuts[to] > 0
		if !l.broken && l.open() {
			reading := len(l.unread) > 0
			l.unread = append(l.unread, messages...)
			if !reading {
				threads := to.process.threads
				threads.awake(func() { threads.start(l.read) })
			}
		}
	})
}

func (l *link) open() bool { return l.from.links[l.to.index] == l }

func (l *link) read() {
	from, to := l.from, l.to
	for ; len(l.unread) > 0 && l.open(); l.unread = l.unread[1:] {
		if message := l.unread[0]; len(message.Bytes) > message.Channel.Limit() {
			to.disconnect(from, true)
		} else if !to.detours().receive(from, message) {
			to.handle(from, message)
		}
	}
}

func (m *machine) handle(from *machine, message mesh.Message) {
	if m.replica != nil {
		m.Tally["messages"]++
		m.note(message.Bytes)
		m.liar.overhear(message)
		m.replica.driver.Receive(from.peer(), message.Channel, message.Bytes)
	}
}
