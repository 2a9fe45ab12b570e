package blockpath

import (
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

const (
	pulseBytes  = 256
	shareBytes  = 16 << 10
	noticeBytes = 256 << 10
)

// Message is what another validator has sent, decoded and within its limits. Its sender may be lying.
type Message struct {
	body proto.Message
	size int
}

// Decode returns a message of the block path's channels, or nil. It may be called on any goroutine.
func Decode(channel mesh.Channel, encoded []byte) *Message {
	var body proto.Message
	var limit int
	switch channel {
	case mesh.Pool:
		body, limit = &nodepb.Offer{}, 2*offerBytes+limits.DecreeBytes
	case mesh.Clock:
		body, limit = &nodepb.Pulse{}, pulseBytes
	case mesh.Shares:
		body, limit = &nodepb.Notice{}, noticeBytes
	case mesh.Relay:
		body, limit = &relaypb.Message{}, mesh.MessageBytes
	default:
		return nil
	}
	if len(encoded) > limit || untrusted.Unmarshal(encoded, body) != nil {
		return nil
	}
	return &Message{body, len(encoded)}
}

// Receive takes a message from an authenticated validator. To bound the work that one can cause, the driver should run
// the Tasks that follow before it reads that validator's next message.
func (m *Machine) Receive(now time.Time, from mesh.Peer, message *Message) {
	m.now = now
	switch body := message.body.(type) {
	case *nodepb.Offer:
		m.takeOffer(from.Key, body)
	case *nodepb.Pulse:
		m.takePulse(from, body)
	case *nodepb.Notice:
		m.takeNotice(from, body)
	case *relaypb.Message:
		m.takeRelayed(from, body, message.size)
	}
}
