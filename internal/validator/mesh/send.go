package mesh

import (
	"slices"
	"time"
)

// Message is something to send.
type Message struct {
	To      Key
	Channel Channel
	// Bytes are kept, and must not change afterwards.
	Bytes []byte
	// Within is how long the message may wait to share a write with a later one to the same validator.
	Within time.Duration
}

// Send sends one message at once.
func (m *Mesh) Send(to Key, channel Channel, message []byte) {
	m.SendAll(Message{To: to, Channel: channel, Bytes: message})
}

// SendAll sends messages, with one write for each validator, and does not block. One for a key that is not in the
// directory is dropped. If several ledgers list the key, it is queued for each, and leaves only on a link to the key's
// real holder.
func (m *Mesh) SendAll(messages ...Message) {
	due := make([]*link, 0, 16)
	for _, message := range messages {
		for _, l := range m.linksTo(message.To) {
			if l.foreign && !message.Channel.crossesLedgers() {
				continue
			}
			l.used.Store(true)
			if l.route.Load() != nil {
				if relays, sent := m.detours.send(l, message); sent {
					due = append(due, relays...)
					continue
				}
			}
			if l.push(message) && !slices.Contains(due, l) {
				due = append(due, l)
			}
		}
	}
	for _, l := range due {
		l.flush()
	}
}

// RoundTrip returns the least of a link's recent round trips, or 0 if none has been measured. It tells the distance, since
// busy processors hardly change it. The peer can make it longer than it is, but not shorter.
func (m *Mesh) RoundTrip(peer Key) time.Duration {
	least, _ := m.RoundTrips(peer)
	return least
}

// RoundTrips also returns the usual round trip, which includes the waits at both ends. It rises at once and falls slowly.
func (m *Mesh) RoundTrips(peer Key) (least, usual time.Duration) {
	for _, l := range m.linksTo(peer) {
		if least == 0 {
			least, usual = l.roundTrip()
		}
	}
	return least, usual
}

// Heard returns when anything last arrived on the direct link from a validator, or the zero time.
func (m *Mesh) Heard(peer Key) (last time.Time) {
	for _, l := range m.linksTo(peer) {
		if heard := l.lastHeard(); heard.After(last) {
			last = heard
		}
	}
	return last
}
