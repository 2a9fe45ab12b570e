package blockpath

import (
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// decodedItemBytes is the memory that each element of a list takes, besides its own bytes.
const decodedItemBytes = 32

// Message is what another validator has sent, decoded. Its sender may be lying.
type Message struct {
	body proto.Message
	// items counts the elements of its lists.
	size, items int
}

// Decode returns a message of the block path's channels, or nil. It may be called on any goroutine.
func Decode(channel mesh.Channel, encoded []byte) *Message {
	var body proto.Message
	switch channel {
	case mesh.Pool:
		body = &nodepb.Offer{}
	case mesh.Clock:
		body = &nodepb.Pulse{}
	case mesh.Shares:
		body = &nodepb.Notice{}
	case mesh.Relay:
		body = &relaypb.Message{}
	default:
		return nil
	}
	if len(encoded) > channel.Limit() || untrusted.UnmarshalPeer(encoded, body) != nil {
		return nil
	}
	return &Message{body, len(encoded), countItems(body)}
}

func countItems(body proto.Message) int {
	switch body := body.(type) {
	case *nodepb.Offer:
		return len(body.GetCalls()) + len(body.GetQueries()) + len(body.GetDecrees())
	case *nodepb.Notice:
		return len(body.GetShares())
	case *relaypb.Message:
		d := body.GetDelivery()
		return len(d.GetBatches()) + len(d.GetLater()) + len(d.GetHandovers()) + len(d.GetHead().GetPath())
	}
	return 0
}

// Receive takes a message from an authenticated validator, which pays for all that follows from it: what is sent, and what
// its handler and their Tasks bill. The driver should run those Tasks before it reads that validator's next message.
func (m *Machine) Receive(now time.Time, from mesh.Peer, message *Message) {
	if m.now = now; m.Budget.Owes(from.Key) {
		return
	}
	m.payer = from.Key
	defer func() { m.payer = mesh.Key{} }()
	m.bill(budget.Cost(message.items) * budget.Item)
	if from.Ledger == m.name && m.view.OnlyObserves(from.Key[:]) {
		m.answerObserver(from.Key, message)
		return
	}
	switch body := message.body.(type) {
	case *nodepb.Offer:
		m.takeOffer(from, body)
	case *nodepb.Pulse:
		m.takePulse(from, body)
	case *nodepb.Notice:
		m.takeNotice(from, body)
	case *relaypb.Message:
		m.takeRelayed(from, body, message.size+message.items*decodedItemBytes)
	}
}

// bill charges the peer whose message is being handled.
func (m *Machine) bill(cost budget.Cost) {
	if m.payer != (mesh.Key{}) {
		m.Budget.Charge(m.payer, cost)
	}
}

// shun fines a validator that has sent something which no honest one would, so that it is not heard for a while.
func (m *Machine) shun(validator mesh.Peer, err error) {
	if !m.Budget.Owes(validator.Key) {
		m.Log.Warn("a validator sent something that does not check out", "from", validator.Name, "error", err)
		m.Budget.Charge(validator.Key, budget.Forgery)
	}
}
