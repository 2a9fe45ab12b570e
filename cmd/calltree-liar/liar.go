package main

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// liar is a validator's configuration, and the places where a lie can be told. Each is honest until a lie replaces it.
type liar struct {
	validator.Config
	self       mesh.Key
	network    mesh.Sender
	validators atomic.Pointer[wire.ValidatorSet]

	// say returns what to send in place of a message to another validator.
	say func(to mesh.Key, channel mesh.Channel, message []byte) [][]byte
	// mayPropose reports whether to make a block now.
	mayPropose func() bool
	// propose returns what to order in place of a payload.
	propose func(payload []byte) []byte
	// hear may change, and answer, what a client sends on a stream. reply may change any answer to a client.
	hear  func(request proto.Message, answer func(proto.Message))
	reply func(answer proto.Message)
	open  order.Factory
}

func newLiar(config validator.Config) (*liar, error) {
	public, err := identity.PublicKey(config.Keys.Node)
	if err != nil {
		return nil, err
	}
	l := &liar{
		Config:     config,
		self:       mesh.Key(public),
		say:        func(_ mesh.Key, _ mesh.Channel, message []byte) [][]byte { return [][]byte{message} },
		mayPropose: func() bool { return true },
		propose:    func(payload []byte) []byte { return payload },
		hear:       func(proto.Message, func(proto.Message)) {},
		reply:      func(proto.Message) {},
		open:       config.Engines[config.Ledger.GetEngine()],
	}
	l.validators.Store(config.Ledger.GetValidators())
	return l, nil
}

// install returns a configuration under which a validator tells the lies.
func (l *liar) install() validator.Config {
	config := l.Config
	config.WrapNetwork = func(network mesh.Sender) mesh.Sender {
		l.network = network
		return l
	}
	config.Interceptors = []connect.Interceptor{door{l}}
	config.Engines = map[string]order.Factory{config.Ledger.GetEngine(): func(c order.Config) (order.Engine, error) {
		l.validators.Store(c.Validators)
		c.Application = proposer{c.Application, l}
		return l.open(c)
	}}
	return config
}

func (l *liar) seat() int { return l.validators.Load().Seat(l.self[:]) }

func (l *liar) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	for _, lie := range l.say(to, channel, message) {
		l.network.Send(to, channel, lie)
	}
}

// lie changes a copy, since an answer shares its certificates with the validator.
func (l *liar) lie(answer proto.Message) proto.Message {
	answer = proto.Clone(answer)
	l.reply(answer)
	return answer
}

// decline takes every item out of a client's request, and returns an update that turns them down.
func (l *liar) decline(batch *wire.SubmitRequest, code string) *wire.Update {
	update := &wire.Update{Leader: int32(l.seat())}
	for _, item := range batch.Items {
		update.Declines = append(update.Declines, &wire.Decline{Tag: item.Tag, Code: code, RetryAfterMs: math.MaxUint32})
	}
	batch.Items = nil
	return update
}

type proposer struct {
	order.Application
	liar *liar
}

func (p proposer) Propose(height uint64) []byte {
	if !p.liar.mayPropose() {
		return nil
	}
	if payload := p.Application.Propose(height); payload != nil {
		return p.liar.propose(payload)
	}
	return nil
}

func (p proposer) Deliver(block order.Block) (*wire.ValidatorSet, error) {
	next, err := p.Application.Deliver(block)
	if next != nil {
		p.liar.validators.Store(next)
	}
	return next, err
}

// door stands between the validator and its clients.
type door struct{ *liar }

func (door) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (d door) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			answer := response.Any().(proto.Message)
			lie := d.lie(answer)
			proto.Reset(answer)
			proto.Merge(answer, lie)
		}
		return response, err
	}
}

func (d door) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		s := &session{StreamingHandlerConn: conn, liar: d.liar}
		defer s.end()
		return next(ctx, s)
	}
}

type session struct {
	connect.StreamingHandlerConn
	liar *liar

	sending sync.Mutex
	ended   bool
}

func (s *session) Receive(request any) error {
	err := s.StreamingHandlerConn.Receive(request)
	if err == nil {
		s.liar.hear(request.(proto.Message), func(answer proto.Message) { _ = s.send(answer) })
	}
	return err
}

func (s *session) Send(answer any) error {
	return s.send(s.liar.lie(answer.(proto.Message)))
}

func (s *session) send(answer proto.Message) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	if s.ended {
		return context.Canceled
	}
	return s.StreamingHandlerConn.Send(answer)
}

func (s *session) end() {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.ended = true
}

// rewrite decodes what the honest validator has encoded, changes it, and encodes it again.
func rewrite[T any, M interface {
	*T
	proto.Message
}](encoded []byte, change func(M)) []byte {
	message := M(new(T))
	if proto.Unmarshal(encoded, message) != nil {
		return encoded
	}
	change(message)
	return encode(message)
}

// encode returns nothing for a message with a string that is not UTF-8.
func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

func oneIn(n int) bool { return rand.IntN(n) == 0 }

// memory keeps a few old things to replay.
type memory[T any] struct {
	mu   sync.Mutex
	kept []T
}

// swap returns something that it was given before, or the first time the thing itself. Old things linger.
func (m *memory[T]) swap(thing T) T {
	const size = 16
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.kept) < size {
		m.kept = append(m.kept, thing)
	} else if oneIn(size) {
		m.kept[rand.IntN(size)] = thing
	}
	return m.kept[rand.IntN(len(m.kept))]
}
