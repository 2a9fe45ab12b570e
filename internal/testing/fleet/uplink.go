package fleet

import (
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
			l.queue = append(l.queue, write{[]mesh.Message{message}, size})
		}
	}
	if l.queuedBytes > queueBytes {
		m.Tally["links reset for a full queue"]++
		m.disconnect(l.to, true)
	}
	if len(l.queue) > 0 && !l.sending {
		l.sending = true
		m.sending = append(m.sending, l)
		if len(m.sending) == 1 {
			m.transmit()
		}
	}
}

// transmit gives the next link its turn. What a link has begun to send leaves even while the machine is paused.
func (m *machine) transmit() {
	l := m.sending[0]
	size := min(l.queue[0].unsent, turnBytes)
	l.queuedBytes -= size
	var sent []mesh.Message
	l.queue[0].unsent -= size
	if l.queue[0].unsent == 0 {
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
