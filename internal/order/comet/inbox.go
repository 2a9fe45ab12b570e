package comet

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
)

// envelope is a peer's message. It counts against the peer's budget until it is released.
type envelope struct {
	from order.NodeKey
	*cometpb.Message
	size    int
	arrived time.Time
}

func decode(data []byte) (*cometpb.Message, error) {
	message := new(cometpb.Message)
	if err := untrusted.UnmarshalPeer(data, message); err != nil {
		return nil, err
	}
	if message.Version != limits.OrderVersion {
		return nil, fmt.Errorf("message of version %d, but this program knows version %d", message.Version, limits.OrderVersion)
	}
	proposal, decision := message.GetProposal(), message.GetDecision()
	if max(len(proposal.GetPayload()), len(decision.GetPayload())) > limits.PayloadBytes {
		return nil, errors.New("the payload is too large")
	}
	if max(proposal.GetAuthor(), decision.GetAuthor(), message.GetStatus().GetLeader()) >= limits.MostSeats {
		return nil, errors.New("there is no such seat")
	}
	return message, nil
}

// encode panics on failure, which only invalid strings cause. These messages have no strings.
func encode(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// seal encodes a message from a validator at the given height.
func seal(height uint64, message *cometpb.Message) []byte {
	message.Version, message.Height = limits.OrderVersion, height
	return encode(message)
}

// inbox queues messages as far as their senders' budgets have room, so that a flood drops only the flooder's.
type inbox struct {
	queue    chan envelope
	accounts *budget.Accounts
}

func newInbox(accounts *budget.Accounts) *inbox {
	return &inbox{make(chan envelope, (limits.MostSeats+1)*budget.HeldBytes/budget.LeastHeld), accounts}
}

// put reports whether there was room for the message.
func (in *inbox) put(e envelope) bool {
	if !in.accounts.Hold(e.from, e.size) {
		return false
	}
	select {
	case in.queue <- e:
		return true
	default:
		in.release(e)
		return false
	}
}

func (in *inbox) release(e envelope) { in.accounts.Release(e.from, e.size) }

// mailbox keeps the latest value from each peer.
type mailbox[T any] struct {
	filled signal
	mu     sync.Mutex
	latest map[order.NodeKey]T
}

func newMailbox[T any]() *mailbox[T] {
	return &mailbox[T]{filled: newSignal(), latest: map[order.NodeKey]T{}}
}

func (m *mailbox[T]) put(from order.NodeKey, value T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.latest) < maxPeers {
		m.latest[from] = value
	}
	m.filled.raise()
}

func (m *mailbox[T]) take() map[order.NodeKey]T {
	m.mu.Lock()
	defer m.mu.Unlock()
	taken := m.latest
	m.latest = map[order.NodeKey]T{}
	return taken
}

// signal stays raised until it is received.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
