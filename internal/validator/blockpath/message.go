package blockpath

import (
	"bytes"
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
	// unpacked is how many bytes were made by expanding it.
	unpacked int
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
	message := &Message{body: body, size: len(encoded), items: countItems(body)}
	if relayed, ok := body.(*relaypb.Message); ok {
		made, sound := unpack(relayed)
		message.size, message.unpacked = len(encoded)+made, made
		if !sound {
			message.body = nil // Its sender still pays.
		}
	}
	return message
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
	m.now = now
	if m.Budget.Owes(from.Key) {
		return
	}
	m.payer = from.Key
	defer func() { m.payer = mesh.Key{} }()
	m.bill(budget.Cost(message.items)*budget.Item + budget.Cost(message.unpacked)*budget.ByteIn)
	if from.Ledger == m.name && m.view.OnlyObserves(from.Key[:]) {
		m.answerer.answerObserver(from.Key, message)
		return
	}
	switch body := message.body.(type) {
	case *nodepb.Offer:
		m.intake.takeOffer(from, body)
	case *nodepb.Pulse:
		m.clock.takePulse(from, body)
		m.proposer.takePulse(from, body)
		m.fitness.takePulse(from, body)
		m.intake.takePulse(from, body)
	case *nodepb.Notice:
		m.takeNotice(from, body)
	case *relaypb.Message:
		m.carrier.takeRelayed(from, body, message.size+message.items*decodedItemBytes)
	}
}

func (m *Machine) takeNotice(from mesh.Peer, notice *nodepb.Notice) {
	if !bytes.Equal(notice.GetCut(), m.view.SignedCut) { // Its shares would look like another header of this validator's blocks.
		return
	}
	m.judge.takeNotice(from, notice)
	m.certifier.takeNotice(from, notice)
	m.replay.noteAnswer(from.Key, min(notice.GetAnswered(), m.chain.height+Window+1))
	m.answerer.takeNotice(from.Key, notice)
	m.proposer.takeNotice(notice)
}
