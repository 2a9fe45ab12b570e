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
		for _, e := range m.directory.listings(message.To) {
			if e.Ledger != m.ledger && !message.Channel.crossesLedgers() {
				continue
			}
			if l := m.link(e.id()); l != nil && l.push(message) && !slices.Contains(due, l) {
				due = append(due, l)
			}
		}
	}
	for _, l := range due {
		l.flush()
	}
}

// RoundTrip returns the least of a link's recent round trips, or 0 if none has been measured. The peer can make it
// longer than it is, but not shorter.
func (m *Mesh) RoundTrip(peer Key) (least time.Duration) {
	for _, e := range m.directory.listings(peer) {
		if l := m.link(e.id()); l != nil {
			least = max(least, time.Duration(l.roundTrip.Load()))
		}
	}
	return least
}

// Heard returns when anything last arrived from a validator, or the zero time.
func (m *Mesh) Heard(peer Key) time.Time {
	at, _ := m.heard.Load(peer)
	last, _ := at.(time.Time)
	return last
}
